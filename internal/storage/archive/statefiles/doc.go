// Package statefiles keeps the snapshots and final blocks from which a node rebuilds its ledger, and rebuilds it.
//
//  1. A start asks the producers for their height. If a snapshot is quicker than the missing blocks, it downloads one.
//  2. Otherwise it loads the newest readable snapshot and its deltas, and replays the stored blocks after them.
//  3. It downloads and replays the remaining blocks as a range, until few are left for the state machines.
//
// A block is applied only if it follows the previous seal by hash. A snapshot is committed only once the stored
// blocks have reached it. Each long step logs its progress once a second. See journal/restart.md.
package statefiles
