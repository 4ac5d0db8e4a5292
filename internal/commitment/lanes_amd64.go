//go:build !purego

package commitment

import "github.com/zamora-pay/zanzibar/internal/chain"

// addLanes adds element to sum, lane by lane and modulo 2^16. It uses SSE2, which every amd64 CPU has.
//
//go:noescape
func addLanes(sum, element *chain.Lattice)
