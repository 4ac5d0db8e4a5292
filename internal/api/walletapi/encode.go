package walletapi

import (
	"encoding/hex"
	"encoding/json"
	"math/big"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/fasthex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// The encoders append JSON by hand: a receipt is on the path of every payment, and a block holds up
// to 100,000 of them. Each prefix is the JSON text that precedes the value.

// Typical sizes of the encodings, for the capacity of buffers.
const (
	statusBytes      = 192
	receiptBytes     = 1088
	transactionBytes = 720
	headerBytes      = 1536
	quotedHashBytes  = len(`"0x",`) + 2*common.HashLength
)

var emptyBloom = `"0x` + strings.Repeat("00", types.BloomByteLength) + `"`

func appendQuantity(buffer []byte, prefix string, value uint64) []byte {
	buffer = append(append(buffer, prefix...), `"0x`...)
	return append(strconv.AppendUint(buffer, value, 16), '"')
}

func appendWideQuantity(buffer []byte, prefix string, value *uint256.Int) []byte {
	if value.IsUint64() {
		return appendQuantity(buffer, prefix, value.Uint64())
	}
	var digits [2 * common.HashLength]byte
	bigEndian := value.Bytes32()
	hex.Encode(digits[:], bigEndian[:])
	buffer = append(append(buffer, prefix...), `"0x`...)
	return append(append(buffer, digits[len(digits)-(value.BitLen()+3)/4:]...), '"')
}

func appendBigQuantity(buffer []byte, prefix string, value *big.Int) []byte {
	return append(value.Append(append(append(buffer, prefix...), `"0x`...), 16), '"')
}

func appendData(buffer []byte, prefix string, data []byte) []byte {
	buffer = append(append(buffer, prefix...), `"0x`...)
	return append(fasthex.Append(buffer, data), '"')
}

// appendSeparator appends a comma unless buffer ends with the start of an array.
func appendSeparator(buffer []byte) []byte {
	if buffer[len(buffer)-1] == '[' {
		return buffer
	}
	return append(buffer, ',')
}

func isSealed(status chainview.Status) bool {
	return status == chainview.StatusFinal || status == chainview.StatusProvisional
}

func getTransactionType(raw []byte) uint64 {
	const firstRLPListByte = 0xc0
	if raw[0] >= firstRLPListByte {
		return types.LegacyTxType
	}
	return uint64(raw[0])
}

func appendReceipt(buffer []byte, record *chainview.PaymentRecord, baseFee uint64) []byte {
	payment := record.Payment
	buffer = appendData(buffer, `{"transactionHash":`, payment.Hash[:])
	buffer = append(append(buffer, `,"confirmation":"`...), record.Status...)
	buffer = appendQuantity(buffer, `","blockNumber":`, record.Slot.Block)
	buffer = appendQuantity(buffer, `,"transactionIndex":`, uint64(record.Slot.Index))
	buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
	buffer = appendData(buffer, `,"from":`, payment.Sender[:])
	buffer = appendData(buffer, `,"to":`, payment.To[:])
	buffer = appendQuantity(buffer, `,"type":`, getTransactionType(payment.Raw))
	buffer = appendQuantity(buffer, `,"gasUsed":`, payment.GasUsed)
	buffer = appendQuantity(buffer, `,"cumulativeGasUsed":`, payment.CumulativeGasUsed)
	buffer = appendQuantity(buffer, `,"effectiveGasPrice":`, baseFee)
	buffer = append(buffer, `,"status":"0x1","contractAddress":null,"logs":[],"logsBloom":`...)
	return append(append(buffer, emptyBloom...), '}')
}

func appendSlot(buffer []byte, slot chain.Slot) []byte {
	return appendQuantity(appendQuantity(buffer, `"blockNumber":`, slot.Block), `,"transactionIndex":`, uint64(slot.Index))
}

func appendStatus(buffer []byte, record *chainview.PaymentRecord, finalTimestamp uint64) []byte {
	buffer = append(append(append(buffer, `{"status":"`...), record.Status...), `",`...)
	if record.Payment != nil {
		buffer = appendSlot(buffer, record.Slot)
	} else {
		buffer = append(buffer, `"blockNumber":null,"transactionIndex":null`...)
	}
	buffer = append(buffer, `,"reason":`...)
	if record.Status == chainview.StatusRejected && record.Reason != "" {
		reason, _ := json.Marshal(record.Reason) // A string always encodes.
		buffer = append(buffer, reason...)
		if executedHash := rule.ParseExecutedHash(record.Reason); executedHash != (common.Hash{}) {
			buffer = appendData(buffer, `,"executedHash":`, executedHash[:])
		}
	} else {
		buffer = append(buffer, "null"...)
	}
	buffer = appendQuantity(buffer, `,"finalHeight":`, record.FinalHeight)
	buffer = appendQuantity(buffer, `,"finalTimestamp":`, finalTimestamp)
	buffer = strconv.AppendBool(append(buffer, `,"hasQuorum":`...), record.HasQuorum)
	buffer = append(buffer, `,"voided":[`...)
	for _, slot := range record.Voided {
		buffer = append(appendSlot(append(appendSeparator(buffer), '{'), slot), '}')
	}
	return append(buffer, "]}"...)
}

// appendTransactionStart appends an object up to the field from. A payment that is not sealed is a pending transaction.
func appendTransactionStart(buffer []byte, record *chainview.PaymentRecord) []byte {
	payment := record.Payment
	buffer = appendData(buffer, `{"hash":`, payment.Hash[:])
	if isSealed(record.Status) {
		buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
		buffer = appendQuantity(buffer, `,"blockNumber":`, record.Slot.Block)
		buffer = appendQuantity(buffer, `,"blockTimestamp":`, record.BlockTime)
		buffer = appendQuantity(buffer, `,"transactionIndex":`, uint64(record.Slot.Index))
	} else {
		buffer = append(buffer, `,"blockHash":null,"blockNumber":null,"blockTimestamp":null,"transactionIndex":null`...)
	}
	return appendData(buffer, `,"from":`, payment.Sender[:])
}

// appendTransaction encodes a plain transfer.
func appendTransaction(buffer []byte, record *chainview.PaymentRecord, baseFee uint64) ([]byte, error) {
	payment := record.Payment
	fields, err := payment.DecodeFields()
	if err != nil {
		return nil, err
	}
	buffer = appendTransactionStart(buffer, record)
	buffer = appendData(buffer, `,"to":`, payment.To[:])
	buffer = appendWideQuantity(buffer, `,"value":`, &payment.Value)
	buffer = appendQuantity(buffer, `,"nonce":`, payment.Nonce)
	buffer = appendQuantity(buffer, `,"gas":`, fields.GasLimit)
	buffer = appendData(buffer, `,"input":`, fields.Calldata)
	buffer = appendQuantity(buffer, `,"type":`, uint64(payment.Type()))
	buffer = appendWideQuantity(buffer, `,"chainId":`, &fields.ChainID)
	if payment.Type() == types.DynamicFeeTxType {
		buffer = appendQuantity(buffer, `,"gasPrice":`, baseFee)
		buffer = appendWideQuantity(buffer, `,"maxFeePerGas":`, &fields.FeeCap)
		buffer = appendWideQuantity(buffer, `,"maxPriorityFeePerGas":`, &fields.TipCap)
	} else {
		buffer = appendWideQuantity(buffer, `,"gasPrice":`, &fields.FeeCap)
	}
	if payment.Type() != types.LegacyTxType {
		if buffer = append(buffer, `,"accessList":`...); !fields.HasAccessList {
			buffer = append(buffer, "[]"...)
		} else if buffer, err = appendAccessList(buffer, payment.Raw); err != nil {
			return nil, err
		}
		buffer = appendWideQuantity(buffer, `,"yParity":`, &fields.V)
	}
	buffer = appendWideQuantity(buffer, `,"v":`, &fields.V)
	buffer = appendWideQuantity(buffer, `,"r":`, &fields.R)
	return append(appendWideQuantity(buffer, `,"s":`, &fields.S), '}'), nil
}

func appendAccessList(buffer, raw []byte) ([]byte, error) {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(transaction.AccessList())
	return append(buffer, encoded...), err
}

// appendHeaderFields appends an object without its closing brace. A pending header has no hash.
func appendHeaderFields(buffer []byte, header *types.Header, hash *common.Hash) []byte {
	buffer = appendBigQuantity(buffer, `{"number":`, header.Number)
	if hash != nil {
		buffer = appendData(buffer, `,"hash":`, hash[:])
		buffer = appendData(buffer, `,"nonce":`, header.Nonce[:])
	} else {
		buffer = append(buffer, `,"hash":null,"nonce":null`...)
	}
	buffer = appendData(buffer, `,"parentHash":`, header.ParentHash[:])
	buffer = appendQuantity(buffer, `,"timestamp":`, header.Time)
	buffer = appendData(buffer, `,"miner":`, header.Coinbase[:])
	buffer = appendQuantity(buffer, `,"gasLimit":`, header.GasLimit)
	buffer = appendQuantity(buffer, `,"gasUsed":`, header.GasUsed)
	buffer = appendBigQuantity(buffer, `,"baseFeePerGas":`, header.BaseFee)
	buffer = appendData(buffer, `,"stateRoot":`, header.Root[:])
	buffer = appendData(buffer, `,"transactionsRoot":`, header.TxHash[:])
	buffer = appendData(buffer, `,"receiptsRoot":`, header.ReceiptHash[:])
	buffer = appendData(buffer, `,"sha3Uncles":`, header.UncleHash[:])
	buffer = appendData(buffer, `,"mixHash":`, header.MixDigest[:])
	buffer = appendData(buffer, `,"extraData":`, header.Extra)
	buffer = appendBigQuantity(buffer, `,"difficulty":`, header.Difficulty)
	return appendData(buffer, `,"logsBloom":`, header.Bloom[:])
}

// blockContents is a final, provisional or pending block.
type blockContents struct {
	header *types.Header
	// status is StatusAccepted for the pending block, whose hash is zero.
	status  chainview.Status
	hash    common.Hash
	entries []*chain.Entry
}

func (b *blockContents) getPaymentCount() int {
	if len(b.entries) == 0 {
		return 0
	}
	return int(b.entries[len(b.entries)-1].Count)
}

func (b *blockContents) buildRecord(index uint32, payment *chain.Payment) chainview.PaymentRecord {
	return chainview.PaymentRecord{
		Status: b.status, Payment: payment, Slot: chain.Slot{Block: b.header.Number.Uint64(), Index: index},
		BlockHash: b.hash, BlockTime: b.header.Time,
	}
}

// measureSize returns the length of the block in Ethereum's RLP encoding: header, transactions, no uncles.
func (b *blockContents) measureSize() uint64 {
	var transactionsSize uint64
	for _, entry := range b.entries {
		records := entry.Records()
		for row := range records.Len() {
			raw := records.GetRaw(row)
			if getTransactionType(raw) == types.LegacyTxType {
				transactionsSize += uint64(len(raw))
			} else {
				transactionsSize += rlp.BytesSize(raw)
			}
		}
	}
	return rlp.ListSize(uint64(len(chain.MustEncodeRLP(b.header))) + rlp.ListSize(transactionsSize) + rlp.ListSize(0))
}

// startBlock returns the JSON of a block up to its first transaction.
func (b *blockContents) startBlock(bytesPerPayment int) []byte {
	var hash *common.Hash
	if isSealed(b.status) {
		hash = &b.hash
	}
	buffer := appendHeaderFields(make([]byte, 0, headerBytes+b.getPaymentCount()*bytesPerPayment), b.header, hash)
	return append(appendQuantity(buffer, `,"size":`, b.measureSize()), `,"uncles":[],"transactions":[`...)
}

func (b *blockContents) encodeWithHashes() ([]byte, error) {
	buffer := b.startBlock(quotedHashBytes)
	for _, entry := range b.entries {
		hashes := entry.Records().Hashes()
		for row := range hashes {
			buffer = appendData(appendSeparator(buffer), "", hashes[row][:])
		}
	}
	return append(buffer, "]}"...), nil
}

func (b *blockContents) encodeWithTransactions() (buffer []byte, err error) {
	buffer = b.startBlock(transactionBytes)
	for index, payment := range chain.IteratePayments(b.entries) {
		record := b.buildRecord(index, payment)
		buffer, err = appendVisibleTransaction(
			appendSeparator(buffer), &record, b.header.BaseFee.Uint64(), fullVisibility, selectedByBlock)
		if err != nil {
			return nil, err
		}
	}
	return append(buffer, "]}"...), nil
}

func (b *blockContents) encodeReceipts() ([]byte, error) {
	buffer := append(make([]byte, 0, len("[]")+b.getPaymentCount()*receiptBytes), '[')
	for index, payment := range chain.IteratePayments(b.entries) {
		record := b.buildRecord(index, payment)
		buffer = appendVisibleReceipt(appendSeparator(buffer), &record, b.header.BaseFee.Uint64(), fullVisibility)
	}
	return append(buffer, ']'), nil
}

func (b *blockContents) encodeRaw() ([]byte, error) {
	return appendData(nil, "", chain.MustEncodeRLP(&chain.Block{Entries: b.entries})), nil
}
