//go:build !goexperiment.simd || !amd64

package commitment

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

func (s *laneSum) addWords(added, removed *chain.Lattice) { s.addWordsPortably(added, removed) }
