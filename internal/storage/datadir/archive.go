package datadir

// The subdirectories of an archive.
const (
	BlocksName      = "blocks"
	IndexName       = "index"
	PrunedIndexName = "pruned-index"
	SnapshotsName   = "snapshots"
)
