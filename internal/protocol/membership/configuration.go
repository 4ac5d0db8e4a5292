// Package membership says which producers are the members of a chain, and answers every question about their quorums.
//
// With N members, a quorum has Q = N/2 + 1 of them, and f = N - Q may fail. Two facts carry the protocol:
// any two quorums share a member, and any N - Q + 1 members include one of every quorum. N is odd, so both thresholds
// have the same value, but a caller names the one that its argument needs.
package membership

import (
	"errors"
	"fmt"
	"iter"
	"slices"
)

// Bounds of the number of members, which is odd.
const (
	MinSize = 3
	MaxSize = 7
)

// The sizes that a genesis may have. MaxSize has not been simulated.
const (
	DefaultSize = 3
	LargeSize   = 5
)

// CheckOfferedSize returns an error unless a genesis may have size producers. Its text follows the name of the value.
func CheckOfferedSize(size int) error {
	if size != DefaultSize && size != LargeSize {
		return fmt.Errorf("is %d, expected %d or %d", size, DefaultSize, LargeSize)
	}
	return nil
}

// ErrInvalidMembers is returned for a set of members that no chain may have.
var ErrInvalidMembers = errors.New("invalid set of producers")

// Configuration is an immutable set of members. Values are comparable with ==. The zero value has no quorum.
// Each method that takes a Set ignores the indexes in it that are not members.
type Configuration struct {
	members Set
}

// ID identifies a set of members in messages and proofs. Bit i is set if producer i is a member.
type ID uint16

// New returns the configuration whose members are the producers 0 to size-1.
func New(size int) (Configuration, error) {
	if !isValidSize(size) {
		return Configuration{}, newSizeError(size)
	}
	return Configuration{members: 1<<size - 1}, nil
}

// MustNew is New for a size that has been validated. It panics for any other.
func MustNew(size int) Configuration {
	configuration, err := New(size)
	if err != nil {
		panic(err)
	}
	return configuration
}

// FromID returns the configuration that id identifies.
func FromID(id ID) (Configuration, error) {
	members := Set(id)
	if !isValidSize(members.Len()) {
		return Configuration{}, newSizeError(members.Len())
	}
	return Configuration{members: members}, nil
}

func isValidSize(size int) bool { return size >= MinSize && size <= MaxSize && size%2 == 1 }

func newSizeError(size int) error {
	return fmt.Errorf("%w: it has %d members, expected an odd number from %d to %d",
		ErrInvalidMembers, size, MinSize, MaxSize)
}

// ID returns the identifier of the set of members.
func (c Configuration) ID() ID { return ID(c.members) }

// Members returns the indexes of the members.
func (c Configuration) Members() Set { return c.members }

// All yields the members in ascending order.
func (c Configuration) All() iter.Seq[uint8] { return c.members.All() }

// Contains reports whether producer is a member.
func (c Configuration) Contains(producer uint8) bool { return c.members.Contains(producer) }

// Peers yields the members other than producer, in rotation order from the one after it.
func (c Configuration) Peers(producer uint8) iter.Seq[uint8] {
	return c.members.Without(producer).AllFrom(producer)
}

// Size returns N, the number of members.
func (c Configuration) Size() int { return c.members.Len() }

// QuorumSize returns Q, the number of disks that commit an entry, and of signatures in a proof or an approval.
func (c Configuration) QuorumSize() int { return c.Size()/2 + 1 }

// BlockingSize returns N - Q + 1, the least number of members that includes one of every quorum.
// That many denials prove that no quorum holds a payment.
func (c Configuration) BlockingSize() int { return c.ToleratedFailureCount() + 1 }

// ToleratedFailureCount returns f = N - Q, the number of members that may be down, or have a lost disk, at one time.
func (c Configuration) ToleratedFailureCount() int { return c.Size() / 2 }

// ToleratesSeveralFailures reports whether f exceeds 1. Only then can two members be in touch without a quorum, and
// can a recovery end without the answer of every peer, or overlap with the loss of another disk.
func (c Configuration) ToleratesSeveralFailures() bool { return c.ToleratedFailureCount() > 1 }

// HasQuorum reports whether producers includes a quorum.
func (c Configuration) HasQuorum(producers Set) bool {
	return c.countMembers(producers) >= c.QuorumSize()
}

// IntersectsEveryQuorum reports whether no quorum exists without one of producers.
func (c Configuration) IntersectsEveryQuorum(producers Set) bool {
	return c.countMembers(producers) >= c.BlockingSize()
}

// ToleratesFailureOf reports whether a quorum remains without producers.
func (c Configuration) ToleratesFailureOf(producers Set) bool {
	return c.countMembers(producers) <= c.ToleratedFailureCount()
}

// HasAll reports whether producers includes every member.
func (c Configuration) HasAll(producers Set) bool { return producers.ContainsAll(c.members) }

func (c Configuration) countMembers(producers Set) int { return (producers & c.members).Len() }

// GetEpochOwner returns the member that may lead the quorum epoch.
func (c Configuration) GetEpochOwner(epoch uint64) uint8 { return c.GetMember(epoch) }

// GetNextEpoch returns the least epoch above epoch that member owns. It panics if member is not a member.
func (c Configuration) GetNextEpoch(member uint8, epoch uint64) uint64 {
	return epoch + 1 + uint64(c.GetTakeoverRank(c.GetEpochOwner(epoch+1), member))
}

// GetTurnOwner returns the member whose turn includes block. turnLength is the number of blocks in a turn.
func (c Configuration) GetTurnOwner(block, turnLength uint64) uint8 {
	return c.GetMember(block / turnLength)
}

// GetRank returns the number of members with an index below member. It panics if member is not a member.
func (c Configuration) GetRank(member uint8) int {
	if !c.Contains(member) {
		panic(fmt.Sprintf("producer %d is not one of the members %s", member, c.members))
	}
	return (c.members & (1<<member - 1)).Len()
}

// GetTakeoverRank returns the number of members before member in the rotation order that starts at first.
// It panics unless both are members.
func (c Configuration) GetTakeoverRank(first, member uint8) int {
	return (c.GetRank(member) - c.GetRank(first) + c.Size()) % c.Size()
}

// GetMember returns the member whose rank is counter modulo N.
func (c Configuration) GetMember(counter uint64) uint8 {
	rank := counter % uint64(c.Size())
	for member := range c.members.All() {
		if rank == 0 {
			return member
		}
		rank--
	}
	panic("unreachable: rank is below the number of members")
}

func (c Configuration) String() string { return c.members.String() }

// GetQuorumValue returns the greatest value that a quorum has reached, which is the Q-th greatest.
// getValue returns a member's value, or the least possible one if that is unknown.
func GetQuorumValue[T any](c Configuration, getValue func(member uint8) T, compare func(a, b T) int) T {
	return selectGreatest(c.members, c.QuorumSize(), getValue, compare)
}

// GetBlockingValue returns the greatest value that a member of every quorum has reached, which is the
// (N-Q+1)-th greatest. getValue is as for GetQuorumValue.
func GetBlockingValue[T any](c Configuration, getValue func(member uint8) T, compare func(a, b T) int) T {
	return selectGreatest(c.members, c.BlockingSize(), getValue, compare)
}

// GetCommittedPosition returns the greatest position that a quorum which includes leader has reached: the lesser of
// the leader's position and the (Q-1)-th greatest of the others. getPosition returns a member's position, or the least
// possible one if that is unknown. A position may be anything ordered, such as an entry, a round or a time.
func GetCommittedPosition[T any](
	c Configuration, leader uint8, getPosition func(member uint8) T, compare func(a, b T) int,
) T {
	acknowledged := selectGreatest(c.members.Without(leader), c.QuorumSize()-1, getPosition, compare)
	own := getPosition(leader)
	if compare(own, acknowledged) < 0 {
		return own
	}
	return acknowledged
}

// selectGreatest returns the ordinal-th greatest value of members, counted from 1.
func selectGreatest[T any](members Set, ordinal int, getValue func(member uint8) T, compare func(a, b T) int) T {
	var buffer [MaxSize]T
	count := 0
	for member := range members.All() {
		buffer[count] = getValue(member)
		count++
	}
	slices.SortFunc(buffer[:count], compare)
	return buffer[count-ordinal]
}
