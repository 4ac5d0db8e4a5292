package datadir

// The subdirectories of an archive.
const (
	BlocksName      = "blocks"
	IndexName       = "index"
	PrunedIndexName = "pruned-index"
	SnapshotsName   = "snapshots"
)

// LaterBlocksName is the subdirectory of a gateway's state for the blocks that its producers lacked at a start.
const LaterBlocksName = "later-blocks"

// SnapshotNameFormat gives the name of a snapshot from its block number.
const SnapshotNameFormat = "%012d.snapshot"
