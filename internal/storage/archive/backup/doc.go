// Package backup is the format of a producer's backup: a tar stream of a manifest, the archive's files, and a checksum.
//
// Restore checks the manifest, extracts the files into a temporary directory, compares the checksum, truncates all parts at
// one height, marks the data directory as uninitialized, and then renames. So no partial archive is ever opened, and a
// restored producer recovers from its peers before it votes.
package backup
