package datadir

// The subdirectories of an archive.
const (
	BlocksName      = "blocks"
	IndexName       = "index"
	PrunedIndexName = "pruned-index"
	SnapshotsName   = "snapshots"
)

// SnapshotNameFormat gives the name of a snapshot from its block number.
const SnapshotNameFormat = "%012d.snapshot"
