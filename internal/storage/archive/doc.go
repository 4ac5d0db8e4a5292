// Package archive is a producer's store of final history: blocks, their index, and their certificates.
//
//  1. Append queues a final block and never blocks.
//  2. The writer syncs the queued certificates and blocks, indexes the blocks, and only then raises the height.
//  3. Background tasks save snapshots, apply the retention, scrub, and copy what is missing from the peers.
//  4. With an object storage, other tasks upload the blocks, and move the index of the expired ones there.
//
// An element leaves the queue only once it is on disk. A block is deleted only once its index is on disk and no kept
// snapshot needs it. An absence is reported only for blocks that the index covers; otherwise the peers are asked.
// Only an I/O error of the writer stops the node.
package archive
