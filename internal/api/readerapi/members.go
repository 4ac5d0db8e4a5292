package readerapi

import (
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// notMember is the memberIndex of a subscriber that is not on the live feed.
const notMember = -1

// indexChunkCount is the number of addresses that one hold of the feed's mutex adds to the index or removes from it.
const indexChunkCount = 1024

// members is the set of subscribers on a live feed, indexed by the addresses that they follow.
//
// The cost of leaving and joining must not depend on the size of a filter, because the feed sends nothing meanwhile. So a subscriber that
// leaves stays in byAddress. A lookup that finds it there moves that one address to its unindexed list, which is empty in a member.
type members struct {
	all       []*subscriber
	byAddress map[common.Address][]*subscriber
	// indexes locates each element of byAddress, which may have 300,000 for one address.
	indexes map[followedAddress]int
}

type followedAddress struct {
	reader  *subscriber
	address common.Address
}

// indexChunk indexes up to indexChunkCount addresses of reader, and reports whether none is left.
func (m *members) indexChunk(reader *subscriber) (isComplete bool) {
	if m.byAddress == nil {
		m.byAddress, m.indexes = map[common.Address][]*subscriber{}, map[followedAddress]int{}
	}
	remainingCount := max(0, len(reader.unindexed)-indexChunkCount)
	for _, address := range reader.unindexed[remainingCount:] {
		m.indexes[followedAddress{reader, address}] = len(m.byAddress[address])
		m.byAddress[address] = append(m.byAddress[address], reader)
	}
	if reader.unindexed = reader.unindexed[:remainingCount]; remainingCount == 0 {
		reader.unindexed = nil
	}
	return remainingCount == 0
}

// unindexAddress does nothing if the index does not list reader for address.
func (m *members) unindexAddress(reader *subscriber, address common.Address) {
	index, isIndexed := m.indexes[followedAddress{reader, address}]
	if !isIndexed {
		return
	}
	if readers := m.byAddress[address]; len(readers) > 1 {
		m.indexes[followedAddress{readers[len(readers)-1], address}] = index
		m.byAddress[address] = removeUnordered(readers, index)
	} else {
		delete(m.byAddress, address)
	}
	delete(m.indexes, followedAddress{reader, address})
}

// add requires that indexChunk has just reported completion.
func (m *members) add(reader *subscriber) {
	reader.memberIndex = len(m.all)
	m.all = append(m.all, reader)
}

// remove reports whether reader was a member.
func (m *members) remove(reader *subscriber) bool {
	if !reader.isMember() {
		return false
	}
	m.all[len(m.all)-1].memberIndex = reader.memberIndex
	m.all = removeUnordered(m.all, reader.memberIndex)
	reader.memberIndex = notMember
	return true
}

func removeUnordered(readers []*subscriber, index int) []*subscriber {
	last := len(readers) - 1
	readers[index] = readers[last]
	return slices.Delete(readers, last, last+1)
}

// iterateFollowers yields the members that follow address, and unindexes address for the other subscribers that it passes.
func (m *members) iterateFollowers(address common.Address) iter.Seq[*subscriber] {
	return func(yield func(*subscriber) bool) {
		for index, readers := 0, m.byAddress[address]; index < len(readers); {
			reader := readers[index]
			if !reader.isMember() {
				m.unindexAddress(reader, address)
				reader.unindexed, readers = append(reader.unindexed, address), m.byAddress[address]
			} else if index++; !yield(reader) {
				return
			}
		}
	}
}

func (m *members) contains(address common.Address) bool {
	for range m.iterateFollowers(address) {
		return true
	}
	return false
}

// selectRecipients yields, once each, the members that follow an address of payment, or all members if it is nil.
func (m *members) selectRecipients(payment *paymentSummary) iter.Seq[*subscriber] {
	if payment == nil {
		return slices.Values(m.all)
	}
	if payment.explicit != nil {
		recipients := map[*subscriber]struct{}{}
		for party := range payment.iterateParties() {
			for reader := range m.iterateFollowers(party) {
				recipients[reader] = struct{}{}
			}
		}
		return maps.Keys(recipients)
	}
	return func(yield func(*subscriber) bool) {
		for reader := range m.iterateFollowers(payment.receiver) {
			if !yield(reader) {
				return
			}
		}
		for reader := range m.iterateFollowers(payment.sender) {
			if !reader.addresses.contains(payment.receiver) && !yield(reader) {
				return
			}
		}
	}
}
