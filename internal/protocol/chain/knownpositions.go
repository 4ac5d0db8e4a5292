package chain

// A generation has 2^31 epochs, and is numbered by the Unix time of its start, so that two restores never share one.
const generationShift = 31

// GetGeneration returns the generation of an epoch. A generation begins when an operator accepts that lost disks may have held
// final blocks. Its chain need not contain what earlier generations committed, and it replaces what it lacks.
func GetGeneration(epoch uint64) uint64 { return epoch >> generationShift }

// GetEpochInGeneration returns the number of an epoch within its generation. Unlike the epoch, it is exact as a float.
func GetEpochInGeneration(epoch uint64) uint64 { return epoch % (1 << generationShift) }

// GetNextGenerationEpoch returns the first epoch of a generation after that of epoch. The lost disks may have reached a
// generation that the caller never saw, so the number also follows the clock.
func GetNextGenerationEpoch(epoch, unixTime uint64) uint64 {
	return max(GetGeneration(epoch)+1, unixTime) << generationShift
}

// KnownPositions holds the newest committed entry and the newest final seal that a node has heard of. The node may
// lack both entries. Within a generation neither position decreases, so reports may arrive late, twice or in any order.
type KnownPositions struct {
	Committed, Final Position
}

// GetGeneration returns the newest generation that the node has heard of.
func (k *KnownPositions) GetGeneration() uint64 {
	return GetGeneration(max(k.Committed.Epoch, k.Final.Epoch))
}

// EnterGeneration forgets the positions of the generations before that of epoch. final is the node's own final seal.
// Until an entry is committed, Committed then names no entry, but only the generation.
func (k *KnownPositions) EnterGeneration(epoch uint64, final Position) {
	if generation := GetGeneration(epoch); generation > k.GetGeneration() {
		*k = KnownPositions{Position{Epoch: generation << generationShift}, final}
	}
}

// Observe records a committed and a final position that a producer has reported. Either may be the zero position.
// A report from a later generation replaces all that is known, and one from an earlier generation is ignored.
func (k *KnownPositions) Observe(committed, final Position) {
	reported := KnownPositions{committed, final}
	if reported.GetGeneration() > k.GetGeneration() {
		*k = reported
	} else if reported.GetGeneration() == k.GetGeneration() {
		k.Committed = MaxPosition(k.Committed, committed)
		// Final seals form one chain, so the block number orders them.
		if final.Block > k.Final.Block {
			k.Final = final
		}
	}
}
