package readerapi

import (
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// notMember is the memberIndex of a subscriber that is not on the live feed.
const notMember = -1

// members is the set of subscribers on a live feed, indexed by the addresses that they follow.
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

func (m *members) add(reader *subscriber) {
	reader.memberIndex = len(m.all)
	m.all = append(m.all, reader)
	if m.byAddress == nil {
		m.byAddress, m.indexes = map[common.Address][]*subscriber{}, map[followedAddress]int{}
	}
	for address := range reader.addresses {
		m.indexes[followedAddress{reader, address}] = len(m.byAddress[address])
		m.byAddress[address] = append(m.byAddress[address], reader)
	}
}

// remove reports whether reader was a member.
func (m *members) remove(reader *subscriber) bool {
	if !reader.isMember() {
		return false
	}
	m.all[len(m.all)-1].memberIndex = reader.memberIndex
	m.all = removeUnordered(m.all, reader.memberIndex)
	reader.memberIndex = notMember
	for address := range reader.addresses {
		if readers := m.byAddress[address]; len(readers) > 1 {
			index := m.indexes[followedAddress{reader, address}]
			m.indexes[followedAddress{readers[len(readers)-1], address}] = index
			m.byAddress[address] = removeUnordered(readers, index)
		} else {
			delete(m.byAddress, address)
		}
		delete(m.indexes, followedAddress{reader, address})
	}
	return true
}

func removeUnordered(readers []*subscriber, index int) []*subscriber {
	last := len(readers) - 1
	readers[index] = readers[last]
	return slices.Delete(readers, last, last+1)
}

func (m *members) contains(address common.Address) bool { return len(m.byAddress[address]) > 0 }

// selectRecipients yields, once each, the members that follow an address of payment, or all members if it is nil.
func (m *members) selectRecipients(payment *transfer) iter.Seq[*subscriber] {
	if payment == nil {
		return slices.Values(m.all)
	}
	return func(yield func(*subscriber) bool) {
		for _, reader := range m.byAddress[payment.receiver] {
			if !yield(reader) {
				return
			}
		}
		for _, reader := range m.byAddress[payment.sender] {
			if !reader.addresses.contains(payment.receiver) && !yield(reader) {
				return
			}
		}
	}
}
