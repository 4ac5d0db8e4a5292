// Package archiveserver serves a producer's archive to the other nodes, by the protocol of archiveapi.
//
//  1. A request waits briefly, without a slot, for the height that it names.
//  2. It takes a slot of its class, which bounds the concurrency and the CPU time of that class.
//  3. The answer is paced. If it fails after its first byte, the response is aborted, so no client takes it as whole.
//
// It answers from the local disk alone, so two producers with the same gap never ask each other in a loop.
package archiveserver
