package chain

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/bitutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// emptyBloomAndLogs is the RLP of the last two fields of a receipt without logs.
var emptyBloomAndLogs = append(MustEncodeRLP(types.Bloom{}), rlp.EmptyList...)

// fullBloom matches every filter.
var fullBloom = types.Bloom(bytes.Repeat([]byte{0xff}, types.BloomByteLength))

// ReceiptEncoder encodes the receipts of executed payments. The zero value is ready.
type ReceiptEncoder struct {
	// bloom is the union of the blooms of the receipts since MoveBloom. It is zero unless hasLogs is set.
	bloom   types.Bloom
	hasLogs bool

	// logs is the RLP of the logs of one receipt, and values holds their addresses and topics.
	logs   []byte
	values BloomBuilder
}

// AppendReceipt appends the encoding of the payment's receipt in Ethereum's receipt trie.
func (r *ReceiptEncoder) AppendReceipt(buffer []byte, payment *Payment) []byte {
	if payment.Type() != types.LegacyTxType {
		buffer = append(buffer, payment.Type())
	}
	bloomAndLogs := emptyBloomAndLogs
	if payment.Effects != nil && payment.Effects.CountLogs() > 0 {
		bloomAndLogs = r.encodeBloomAndLogs(payment)
	}
	buffer = AppendListHeader(buffer, 1+rlp.IntSize(payment.CumulativeGasUsed)+len(bloomAndLogs))
	buffer = rlp.AppendUint64(buffer, types.ReceiptStatusSuccessful)
	buffer = rlp.AppendUint64(buffer, payment.CumulativeGasUsed)
	return append(buffer, bloomAndLogs...)
}

func (r *ReceiptEncoder) encodeBloomAndLogs(payment *Payment) []byte {
	writer := rlp.NewEncoderBuffer(nil)
	logs := writer.List()
	for log := range payment.Effects.CommittedLogs(payment.Raw) {
		writeLog(writer, &log)
		r.values.AddLog(&log)
	}
	writer.ListEnd(logs)
	bloom := r.values.TakeBloom()
	addBloom(&r.bloom, &bloom)
	r.hasLogs = true
	bloomHeader := emptyBloomAndLogs[:len(emptyBloomAndLogs)-len(bloom)-len(rlp.EmptyList)]
	r.logs = writer.AppendToBytes(append(append(r.logs[:0], bloomHeader...), bloom[:]...))
	// Without a destination, Flush only recycles the writer's memory and cannot fail.
	_ = writer.Flush()
	return r.logs
}

// MoveBloom adds the blooms of the receipts since its last call to union.
func (r *ReceiptEncoder) MoveBloom(union *types.Bloom) {
	if r.hasLogs {
		addBloom(union, &r.bloom)
		r.bloom = types.Bloom{}
		r.hasLogs = false
	}
}

func addBloom(union, added *types.Bloom) { bitutil.ORBytes(union[:], union[:], added[:]) }

func writeLog(writer rlp.EncoderBuffer, log *effects.Log) {
	fields := writer.List()
	writer.WriteBytes(log.Address[:])
	topics := writer.List()
	for index := range log.Topics {
		writer.WriteBytes(log.Topics[index][:])
	}
	writer.ListEnd(topics)
	writer.WriteBytes(log.Data)
	writer.ListEnd(fields)
}

// ComputeBloom returns the bloom of the receipt of an executed payment.
func (p *Payment) ComputeBloom() types.Bloom {
	var values BloomBuilder
	if p.Effects != nil {
		for log := range p.Effects.CommittedLogs(p.Raw) {
			values.AddLog(&log)
		}
	}
	return values.TakeBloom()
}

// selectLogCommitments returns the receiptsRoot and the logsBloom of block. Headers and finality proofs are public, so
// unless the chain has exact blooms, a header shows only whether its block has a log. Logs have no signature, so the
// root of a quiet block would confirm a guess of them. Its salt is the lattice, which only operators read.
func (s Schedule) selectLogCommitments(block uint64, roots *Roots) (receiptsRoot common.Hash, _ types.Bloom) {
	if roots.Bloom == (types.Bloom{}) || s.HasExactBlooms(block) {
		return roots.Receipts, roots.Bloom
	}
	return crypto.Keccak256Hash(roots.Receipts[:], roots.State[:]), fullBloom
}
