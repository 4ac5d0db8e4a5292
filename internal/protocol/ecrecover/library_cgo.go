//go:build cgo

package ecrecover

// libraryName is the library behind crypto.Ecrecover.
const libraryName = "libsecp256k1"
