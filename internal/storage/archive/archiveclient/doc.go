// Package archiveclient reads the archives of the producers.
//
//  1. A request takes a slot of its kind, so that lookups, blocks and certificates do not delay each other.
//  2. It goes to a follower first, then to the leader, and last to a producer that has recently failed.
//  3. The next producer is asked after each failure and after each hedgeDelay. The first valid answer wins.
//
// Every wait has a timeout. A block counts as pruned, and a certificate as absent, only if every producer says so.
package archiveclient
