//go:build !cgo

package ecrecover

// libraryName is the library behind crypto.Ecrecover.
const libraryName = "dcrd/secp256k1"
