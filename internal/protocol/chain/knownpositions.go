package chain

// KnownPositions holds the newest committed entry and the newest final seal that a node has heard of. The node may
// lack both entries. Neither position ever decreases, so reports may arrive late, twice or in any order.
type KnownPositions struct {
	Committed, Final Position
}

// Observe records a committed and a final position that a producer has reported. Either may be the zero position.
func (k *KnownPositions) Observe(committed, final Position) {
	k.Committed = MaxPosition(k.Committed, committed)
	// Final seals form one chain, so the block number orders them.
	if final.Block > k.Final.Block {
		k.Final = final
	}
}
