package membership

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var sizes = []int{3, 5, 7}

// drawConfiguration returns a configuration of any size, whose indexes need not be consecutive, and its sorted members.
func drawConfiguration(t *rapid.T) (Configuration, []uint8) {
	size := rapid.SampledFrom(sizes).Draw(t, "size")
	members := rapid.SliceOfNDistinct(rapid.Uint8Range(0, IndexLimit-1), size, size, rapid.ID).Draw(t, "members")
	slices.Sort(members)
	configuration, err := FromID(ID(NewSet(members...)))
	require.NoError(t, err)
	return configuration, members
}

func TestThresholds(t *testing.T) {
	for size, expected := range map[int][3]int{3: {2, 2, 1}, 5: {3, 3, 2}, 7: {4, 4, 3}} {
		c := MustNew(size)
		require.Equal(t, size, c.Size())
		require.Equal(t, expected, [3]int{c.QuorumSize(), c.BlockingSize(), c.ToleratedFailureCount()})
	}
}

func TestInvalidSizesAreRefused(t *testing.T) {
	for _, size := range []int{-1, 0, 1, 2, 4, 6, 8, 9, 17} {
		_, err := New(size)
		require.ErrorIs(t, err, ErrInvalidMembers, "size %d", size)
	}
	_, err := FromID(0b1111)
	require.EqualError(t, err, "invalid set of producers: it has 4 members, expected an odd number from 3 to 7")
}

func TestPredicatesMatchTheirDefinitionsForAllSubsets(t *testing.T) {
	for _, size := range sizes {
		c := MustNew(size)
		for set := range c.Members() + 1 {
			intersectsEveryQuorum := true
			for other := range c.Members() + 1 {
				if c.HasQuorum(other) && set&other == 0 {
					intersectsEveryQuorum = false
				}
			}
			require.Equal(t, 2*set.Len() > size, c.HasQuorum(set), "set %s", set)
			require.Equal(t, intersectsEveryQuorum, c.IntersectsEveryQuorum(set), "set %s", set)
			require.True(t, intersectsEveryQuorum || !c.HasQuorum(set), "quorum %s is disjoint from another", set)
			require.Equal(t, c.HasQuorum(c.Members()&^set), c.ToleratesFailureOf(set), "set %s", set)
			require.Equal(t, set.Len() == size, c.HasAll(set), "set %s", set)
		}
	}
}

func TestOtherProducersDoNotCount(t *testing.T) {
	c := MustNew(3)
	set := NewSet(0, 3, 4, IndexLimit, 255)
	require.Equal(t, "[0 3 4]", set.String())
	require.False(t, set.Contains(255))
	require.False(t, c.HasQuorum(set))
	require.False(t, c.IntersectsEveryQuorum(set))
	require.True(t, c.ToleratesFailureOf(set))
	require.False(t, Configuration{}.HasQuorum(set) || Configuration{}.IntersectsEveryQuorum(set))
	require.Panics(t, func() { c.GetRank(3) })
}

func TestOwnersAndRanksFollowTheMemberList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, members := drawConfiguration(t)
		size := uint64(len(members))
		counter := rapid.Uint64Max(1<<62).Draw(t, "counter")
		require.Equal(t, members[counter%size], c.GetEpochOwner(counter))
		require.Equal(t, members[counter/4%size], c.GetTurnOwner(counter, 4))

		firstRank := rapid.IntRange(0, len(members)-1).Draw(t, "firstRank")
		order := slices.Concat(members[firstRank:], members[:firstRank])
		require.Equal(t, order, slices.Collect(c.Members().AllFrom(order[0])))
		require.Equal(t, order[1:], slices.Collect(c.Peers(order[0])))
		for rank, member := range order {
			require.Equal(t, rank, c.GetTakeoverRank(order[0], member))
			next := c.GetNextEpoch(member, counter)
			require.Equal(t, member, c.GetEpochOwner(next))
			require.True(t, next > counter && next <= counter+size, "epoch %d after %d", next, counter)
		}
	})
}

func TestSelectedValuesAreTheGreatestThatAQuorumHasReached(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, members := drawConfiguration(t)
		leader := rapid.SampledFrom(members).Draw(t, "leader")
		values := rapid.SliceOfN(rapid.IntRange(0, 9), IndexLimit, IndexLimit).Draw(t, "values")
		getValue := func(member uint8) int { return values[member] }
		var expectedValue, expectedBlocking, expectedCommitted int
		for candidate := range 10 {
			reached := c.Members().Filter(func(member uint8) bool { return values[member] >= candidate })
			if c.HasQuorum(reached) {
				expectedValue = candidate
			}
			if c.IntersectsEveryQuorum(reached) {
				expectedBlocking = candidate
			}
			if c.HasQuorum(reached) && reached.Contains(leader) {
				expectedCommitted = candidate
			}
		}
		require.Equal(t, expectedValue, GetQuorumValue(c, getValue, cmp.Compare))
		require.Equal(t, expectedBlocking, GetBlockingValue(c, getValue, cmp.Compare))
		require.Equal(t, expectedCommitted, GetCommittedPosition(c, leader, getValue, cmp.Compare))
	})
}

func TestQueriesDoNotAllocate(t *testing.T) {
	c := MustNew(7)
	values := [IndexLimit]int{5, 1, 4, 2, 7, 3, 6}
	sum := 0
	require.Zero(t, testing.AllocsPerRun(10, func() {
		sum += GetCommittedPosition(c, 4, func(member uint8) int { return values[member] }, cmp.Compare)
		sum += c.Members().Filter(func(member uint8) bool { return values[member] > 3 }).Len()
		for peer := range c.Peers(c.GetEpochOwner(9)) {
			sum += int(peer)
		}
	}))
}
