package datadir

// The subdirectories of an archive.
const (
	BlocksName       = "blocks"
	CertificatesName = "certificates"
	FinalityName     = "finality"
	IndexName        = "index"
	PrunedIndexName  = "pruned-index"
	SnapshotsName    = "snapshots"
)
