// Package blockpipeline loads consecutive blocks on several cores, ahead of one consumer.
//
// A source emits one load per block, each load runs on its own goroutine, and the consumer takes the results in the
// order of their emission. The blocks that it has not taken yet fit in a window of bytes.
package blockpipeline
