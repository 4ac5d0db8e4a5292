package connlimit

import (
	"math"
	"syscall"
)

const (
	// maxReservedCount bounds the descriptors that are kept for storage and for links between nodes.
	maxReservedCount  = 4096
	maxHandshakeCount = 4096
	maxMetricsCount   = 1024
	maxAdminCount     = 64
	// defaultFileLimit is the usual soft limit of Linux.
	defaultFileLimit = 1024
)

// Budget holds the most connections of each listener of a node.
type Budget struct {
	// HandshakeCount bounds the connections to the cluster port that are not yet authenticated.
	HandshakeCount, MetricsCount, AdminCount, RPCCount int
}

// GetBudget divides the process's limit of open files, which the Go runtime has raised to the hard limit.
func GetBudget() Budget {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		limit.Cur = defaultFileLimit
	}
	return divideFileLimit(int(min(limit.Cur, math.MaxInt32)))
}

// divideFileLimit reserves a quarter for storage and links, and gives the public API what the other listeners leave.
func divideFileLimit(fileLimit int) Budget {
	budget := Budget{
		HandshakeCount: min(fileLimit/16, maxHandshakeCount),
		MetricsCount:   min(fileLimit/32, maxMetricsCount),
		AdminCount:     min(fileLimit/64, maxAdminCount),
	}
	budget.RPCCount = fileLimit - min(fileLimit/4, maxReservedCount) - budget.HandshakeCount - budget.MetricsCount - budget.AdminCount
	return budget
}
