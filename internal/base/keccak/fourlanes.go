package keccak

import "github.com/cloudflare/circl/simd/keccakf1600"

func listFourLaneConstructors() []func() *sponges {
	if !keccakf1600.IsEnabledX4() {
		return nil
	}
	return []func() *sponges{func() *sponges {
		state := new(keccakf1600.StateX4)
		return &sponges{laneCount: 4, words: state.Initialize(false), permute: state.Permute}
	}}
}
