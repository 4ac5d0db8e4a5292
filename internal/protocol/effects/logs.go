package effects

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// The first topics of the logs that follow from a Transfer: ERC-20's event, and TIP-20's with an indexed memo.
var (
	TransferTopic         = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	TransferWithMemoTopic = crypto.Keccak256Hash([]byte("TransferWithMemo(address,address,uint256,bytes32)"))
)

// NoTransfer is the TransferIndex of the log of an Event.
const NoTransfer = -1

// Log is one Ethereum log of a payment.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
	// TransferIndex is the index of the Transfer from which the log follows, or NoTransfer.
	TransferIndex int
}

// HoldIDTopic is the position of a hold's ID in the events of contract.HoldsAddress. Its payer chooses any 32 bytes.
const HoldIDTopic = 2

// Accounts yields the indexed arguments of the event, other than a hold's ID, that have the form of an address other
// than zero.
func (e *Event) Accounts() iter.Seq[common.Address] {
	return func(yield func(common.Address) bool) {
		for index := 1; index < len(e.Topics); index++ {
			address, isAddress := e.convertTopic(index)
			isHoldID := index == HoldIDTopic && e.Address == contract.HoldsAddress
			if isAddress && !isHoldID && !yield(address) {
				return
			}
		}
	}
}

// ConvertHoldID returns the ID in the event of a hold, if it has the form of an address other than zero.
func (e *Event) ConvertHoldID() (_ common.Address, isAddress bool) {
	if e.Address != contract.HoldsAddress || len(e.Topics) <= HoldIDTopic {
		return common.Address{}, false
	}
	return e.convertTopic(HoldIDTopic)
}

func (e *Event) convertTopic(index int) (_ common.Address, isAddress bool) {
	address := common.BytesToAddress(e.Topics[index][:])
	return address, address != common.Address{} && common.BytesToHash(address[:]) == e.Topics[index]
}

// Contracts yields the assets of the transfers and the addresses of the events. Some may repeat.
func (e *Effects) Contracts() iter.Seq[common.Address] {
	return func(yield func(common.Address) bool) {
		for index := range e.Transfers {
			if !e.Transfers[index].IsNative() && !yield(e.Transfers[index].Asset) {
				return
			}
		}
		for index := range e.Events {
			if !yield(e.Events[index].Address) {
				return
			}
		}
	}
}

// Equal reports whether both events are the same log at the same position.
func (e Event) Equal(other Event) bool {
	return e.Address == other.Address && e.TransferCount == other.TransferCount &&
		slices.Equal(e.Topics, other.Topics) && bytes.Equal(e.Data, other.Data)
}

// hasMemoLog reports whether a transfer of an asset has a second log.
func (t *Transfer) hasMemoLog() bool { return t.Memo.Length == common.HashLength }

// CountLogs returns the number of logs that Logs yields.
func (e *Effects) CountLogs() int {
	count := len(e.Events)
	for index := range e.Transfers {
		transfer := &e.Transfers[index]
		if transfer.IsNative() {
			continue
		}
		count++
		if transfer.hasMemoLog() {
			count++
		}
	}
	return count
}

// Logs yields the logs of the payment whose transaction is signed, in the order of its calls. A native transfer has
// none. A transfer of an asset has a Transfer log, and with a memo a TransferWithMemo log after that.
//
// The Topics and Data of a log are valid only until the next one, and must not be modified.
func (e *Effects) Logs(signed []byte) iter.Seq[Log] {
	return e.iterateLogs(signed, (*Transfer).GetMemo)
}

// CommittedLogs is Logs with the memos that the receiptsRoot and the logsBloom of a block commit to.
func (e *Effects) CommittedLogs(signed []byte) iter.Seq[Log] {
	return e.iterateLogs(signed, (*Transfer).getCommittedMemo)
}

func (t *Transfer) getCommittedMemo(signed []byte) []byte { return t.Memo.GetBytes(signed) }

func (e *Effects) iterateLogs(signed []byte, getMemo func(*Transfer, []byte) []byte) iter.Seq[Log] {
	return func(yield func(Log) bool) {
		var words *transferLogWords
		events := e.Events
		for index := 0; ; index++ {
			for len(events) > 0 && (int(events[0].TransferCount) <= index || index == len(e.Transfers)) {
				event := &events[0]
				if !yield(
					Log{Address: event.Address, Topics: event.Topics, Data: event.Data, TransferIndex: NoTransfer},
				) {
					return
				}
				events = events[1:]
			}
			if index == len(e.Transfers) {
				return
			}
			if e.Transfers[index].IsNative() {
				continue
			}
			if words == nil {
				words = new(transferLogWords)
			}
			transfer := &e.Transfers[index]
			if !words.yieldLogs(transfer, index, getMemo(transfer, signed), yield) {
				return
			}
		}
	}
}

// transferLogWords is the memory of the logs of one transfer.
type transferLogWords struct {
	topics [MaxTopicCount]common.Hash
	data   [common.HashLength]byte
}

func (w *transferLogWords) yieldLogs(transfer *Transfer, index int, memo []byte, yield func(Log) bool) bool {
	const paddingBytes = common.HashLength - common.AddressLength
	w.topics[0] = TransferTopic
	copy(w.topics[1][paddingBytes:], transfer.From[:])
	copy(w.topics[2][paddingBytes:], transfer.To[:])
	w.data = transfer.Value.Bytes32()
	log := Log{Address: transfer.Asset, Topics: w.topics[:3], Data: w.data[:], TransferIndex: index}
	if !yield(log) {
		return false
	}
	if !transfer.hasMemoLog() {
		return true
	}
	w.topics[0] = TransferWithMemoTopic
	w.topics[3] = common.Hash(memo)
	log.Topics = w.topics[:]
	return yield(log)
}
