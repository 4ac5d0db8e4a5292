// Package readerpb holds the Go types of proto/reader.proto.
//
// Regenerating them needs protoc and protoc-gen-go on the PATH.
package readerpb

//go:generate protoc --proto_path=.. --go_out=. --go_opt=paths=source_relative reader.proto
