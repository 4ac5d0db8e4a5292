package finalchain

import (
	"context"
	"errors"
	"sort"
)

// ErrNoCommonBlock reports that the chain has none of the blocks that FindCommonBlock was given.
var ErrNoCommonBlock = errors.New("the chain has none of the stored blocks")

// FindCommonBlock returns the newest block from minBlock to maxBlock that isStored finds among the reader's blocks. The
// chain must have a block maxBlock. It fails with ErrPruned only if the block after the common one is pruned.
func (s *Source) FindCommonBlock(
	ctx context.Context, minBlock, maxBlock uint64, isStored func(Position) (bool, error),
) (Position, error) {
	var shared Position
	// result is that of the last block for which isAtOrBelow was true, which is the newest such block.
	result := ErrNoCommonBlock
	hasFailed := false
	isAtOrBelow := func(distance int) bool {
		if hasFailed || minBlock+uint64(distance) > maxBlock {
			return true
		}
		position, err := s.findPosition(ctx, maxBlock-uint64(distance), maxBlock)
		isShared := false
		if err == nil {
			isShared, err = isStored(position)
		}
		if err == nil && !isShared {
			return false
		}
		shared = position
		result = err
		hasFailed = err != nil && !errors.Is(err, ErrPruned)
		return true
	}
	// Doubling steps keep the search near maxBlock, where blocks are retained.
	nearest, distance := 0, 0
	for !isAtOrBelow(distance) {
		nearest = distance + 1
		distance = 2*distance + 1
	}
	sort.Search(distance-nearest, func(offset int) bool { return isAtOrBelow(nearest + offset) })
	return shared, result
}

// findPosition reads a block below knownHeight from its child, so that the block itself may be pruned.
func (s *Source) findPosition(ctx context.Context, number, knownHeight uint64) (Position, error) {
	if number == 0 {
		return GetPosition(s.options.Genesis.BuildSeal()), nil
	}
	if number < knownHeight {
		return s.FindPositionBefore(ctx, number+1)
	}
	seal, err := s.waitForSeal(ctx, number)
	if err != nil {
		return Position{}, err
	}
	return GetPosition(seal), nil
}
