package check

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// listSeals returns the first sighting of each seal, in order. A seal is a height above all earlier ones, or a header
// whose hash is new at a height at which another was seen. So a seal that several nodes show counts once, and a node
// that catches up adds none.
func (c *checker) listSeals() []record.Head {
	sightings := slices.Clone(c.Heads)
	for _, status := range c.Statuses {
		sightings = append(sightings, record.Head{Node: status.Node, At: status.AnsweredAt, Number: status.SealedHeight})
	}
	slices.SortStableFunc(sightings, func(a, b record.Head) int { return cmp.Compare(a.At, b.At) })
	var seals []record.Head
	var greatestHeight uint32
	hashes := map[uint32][]common.Hash{}
	for _, head := range sightings {
		isNewHash := head.Hash != common.Hash{} && !slices.Contains(hashes[head.Number], head.Hash)
		if head.Number > greatestHeight {
			seals, greatestHeight = append(seals, head), head.Number
		} else if isNewHash && len(hashes[head.Number]) > 0 {
			seals = append(seals, head)
			c.Counts["seals of a height that was sealed before"]++
		}
		if isNewHash {
			hashes[head.Number] = append(hashes[head.Number], head.Hash)
		}
	}
	return seals
}

// checkSealGaps checks promise 1: no producer is up for 1.5 intervals in which no node shows a new seal.
// The time for which the observer itself was not running is subtracted.
func (c *checker) checkSealGaps() {
	c.findBlockTimes()
	previous := record.Head{}
	for _, seal := range append(c.listSeals(), record.Head{At: never}) {
		var worst interval
		for _, upTimes := range c.producersUp {
			for _, up := range upTimes {
				if gap := (interval{max(up.from, previous.At), min(up.to, seal.At)}); gap.to-gap.from > worst.to-worst.from {
					worst = gap
				}
			}
		}
		if gap := worst.to - worst.from; gap > 0 {
			limit := c.blockInterval * 3 / 2
			// Only a stall after the limit can have delayed the sighting of a seal that was in time.
			lateness := c.stalls.measureOverlap(min(worst.from+limit, worst.to), worst.to)
			c.updateMaximum("worst seal gap", gap)
			if gap > limit && gap-lateness <= limit {
				c.Counts["seal gaps undecided because the observer stalled"]++
			}
			c.expectf(SealGap, gap-lateness <= limit, "no new seal from %s to %s while a producer was up: block %d at %s, then block %d at %s on %s",
				c.formatTime(worst.from), c.formatTime(worst.to), previous.Number, c.formatTime(previous.At), seal.Number, c.formatTime(seal.At), c.getNodeName(seal.Node))
		}
		previous = seal
	}
}

func (c *checker) findBlockTimes() {
	c.finalAt = slices.Repeat([]int64{never}, len(c.blockHashes))
	var finalHeight uint32
	for _, status := range c.Statuses {
		for ; finalHeight < min(status.FinalHeight, c.Chain.Height); finalHeight++ {
			c.finalAt[finalHeight+1] = status.AnsweredAt
		}
	}
	c.sealedAt = slices.Clone(c.finalAt)
	for _, head := range c.Heads {
		if head.Hash == c.getBlockHash(head.Number) && head.Number <= c.Chain.Height {
			c.sealedAt[head.Number] = min(c.sealedAt[head.Number], head.At)
		}
	}
}
