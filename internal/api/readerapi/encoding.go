package readerapi

import (
	"encoding/hex"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

// encoding builds the payloads of a stream. A payload does not name its subscription, so that all
// subscribers share it.
type encoding interface {
	encodeBatch(first chain.Slot, payments []*chain.Payment, grade confirmation, cursor string) []byte
	encodeSeal(seal *chain.Entry, grade confirmation, cursor string) []byte
	encodeVoid(slot chain.Slot, cursor string) []byte
	// encodeHeartbeat omits an empty checkpoint.
	encodeHeartbeat(current snapshot, checkpoint string) []byte
}

// jsonEncoding appends JSON directly: every string is hex, base64url or a constant, so none needs escaping.
type jsonEncoding struct{}

// jsonObject is a JSON object under construction that has at least one field.
type jsonObject []byte

func newJSONEvent(eventType string, extraBytes int) jsonObject {
	const fixedFieldBytes = 384
	return append(append(append(make(jsonObject, 0, fixedFieldBytes+extraBytes), `{"type":"`...), eventType...), '"')
}

func (o jsonObject) addKey(key string) jsonObject {
	return append(append(append(o, `,"`...), key...), `":`...)
}

func (o jsonObject) addString(key, value string) jsonObject {
	return append(append(append(o.addKey(key), '"'), value...), '"')
}

func (o jsonObject) addQuantity(key string, value uint64) jsonObject {
	return append(strconv.AppendUint(append(o.addKey(key), `"0x`...), value, 16), '"')
}

func (o jsonObject) addBytes(key string, value []byte) jsonObject {
	return o.addKey(key).appendHex(value)
}

func (o jsonObject) appendHex(value []byte) jsonObject {
	return append(hex.AppendEncode(append(o, `"0x`...), value), '"')
}

func (o jsonObject) finish(cursor string) []byte { return append(o.addString("cursor", cursor), '}') }

func (jsonEncoding) encodeBatch(first chain.Slot, payments []*chain.Payment, grade confirmation, cursor string) []byte {
	transactionBytes := 0
	for _, payment := range payments {
		transactionBytes += 2*len(payment.Raw) + len(`"0x",`)
	}
	object := newJSONEvent("batch", transactionBytes).addQuantity("blockNumber", first.Block).
		addQuantity("firstIndex", uint64(first.Index)).addString("confirmation", string(grade)).addKey("transactions")
	separator := byte('[')
	for _, payment := range payments {
		object, separator = append(object, separator).appendHex(payment.Raw), ','
	}
	return append(object, ']').finish(cursor)
}

func (jsonEncoding) encodeSeal(seal *chain.Entry, grade confirmation, cursor string) []byte {
	return newJSONEvent("seal", 0).addQuantity("blockNumber", seal.Block).addBytes("blockHash", seal.Seal().BlockHash[:]).
		addQuantity("transactionCount", uint64(seal.Count)).addString("confirmation", string(grade)).finish(cursor)
}

func (jsonEncoding) encodeVoid(slot chain.Slot, cursor string) []byte {
	return newJSONEvent("void", 0).addQuantity("blockNumber", slot.Block).addQuantity("firstIndex", uint64(slot.Index)).finish(cursor)
}

func (jsonEncoding) encodeHeartbeat(current snapshot, checkpoint string) []byte {
	object := jsonObject(strconv.AppendBool(newJSONEvent("heartbeat", 0).addKey("preconfirming"), current.freshness.Preconfirming)).
		addQuantity("sealedHeight", current.Sealed().Block).addQuantity("finalHeight", current.Final.Block)
	if checkpoint != "" {
		object = object.addString("checkpoint", checkpoint)
	}
	return append(object, '}')
}

// encodePayment shows only those of several transfers that a reader of the addresses of filter may see.
func (jsonEncoding) encodePayment(
	payment *paymentSummary, filter addressFilter, slot chain.Slot, status string, blockTime uint64, cursor string,
) []byte {
	object := newJSONEvent("payment", 160+2*len(payment.memo)).addBytes("hash", payment.hash[:]).
		addBytes("from", payment.sender[:])
	if explicit := payment.explicit; explicit != nil {
		object = object.addBytes("feePayer", explicit.Effects.FeePayer[:]).addKey("transfers")
		object = explicit.Effects.AppendTransfersJSON(object, explicit.Raw, filter.contains)
		if plain := explicit.Effects.FindPlainTransfer(filter.contains); plain != nil {
			object = object.addBytes("to", plain.To[:]).addString("value", plain.Value.Hex()).
				addBytes("memo", plain.Memo.GetBytes(explicit.Raw))
		}
	} else {
		object = object.addBytes("to", payment.receiver[:]).addString("value", payment.value.Hex()).
			addBytes("memo", payment.memo)
	}
	object = object.addString("status", status).addQuantity("blockNumber", slot.Block).
		addQuantity("transactionIndex", uint64(slot.Index))
	if status == string(confirmationFinal) {
		object = object.addQuantity("blockTimestamp", blockTime)
	}
	return object.finish(cursor)
}

// protobufEncoding writes readerpb.Event messages.
type protobufEncoding struct{}

var protobufConfirmations = map[confirmation]readerpb.Confirmation{
	confirmationPreconfirmed: readerpb.Confirmation_CONFIRMATION_PRECONFIRMED,
	confirmationProvisional:  readerpb.Confirmation_CONFIRMATION_PROVISIONAL,
	confirmationFinal:        readerpb.Confirmation_CONFIRMATION_FINAL,
}

// mustMarshal encodes event. Marshal fails only for invalid UTF-8, and all strings of an event are ASCII.
func mustMarshal(event *readerpb.Event) []byte {
	encoded, err := proto.Marshal(event)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (protobufEncoding) encodeBatch(first chain.Slot, payments []*chain.Payment, grade confirmation, cursor string) []byte {
	batch := &readerpb.Batch{
		BlockNumber: first.Block, FirstIndex: first.Index, Confirmation: protobufConfirmations[grade],
		Transactions: make([][]byte, len(payments)), Senders: make([]byte, 0, len(payments)*common.AddressLength),
	}
	for index, payment := range payments {
		batch.Transactions[index], batch.Senders = payment.Raw, append(batch.Senders, payment.Sender[:]...)
	}
	return mustMarshal(&readerpb.Event{Cursor: cursor, Body: &readerpb.Event_Batch{Batch: batch}})
}

func (protobufEncoding) encodeSeal(seal *chain.Entry, grade confirmation, cursor string) []byte {
	return mustMarshal(&readerpb.Event{Cursor: cursor, Body: &readerpb.Event_Seal{Seal: &readerpb.Seal{
		BlockNumber: seal.Block, BlockHash: seal.Seal().BlockHash[:], TransactionCount: seal.Count,
		Confirmation: protobufConfirmations[grade],
	}}})
}

func (protobufEncoding) encodeVoid(slot chain.Slot, cursor string) []byte {
	return mustMarshal(&readerpb.Event{Cursor: cursor, Body: &readerpb.Event_Void{Void: &readerpb.Void{
		BlockNumber: slot.Block, FirstIndex: slot.Index,
	}}})
}

func (protobufEncoding) encodeHeartbeat(current snapshot, checkpoint string) []byte {
	return mustMarshal(&readerpb.Event{Body: &readerpb.Event_Heartbeat{Heartbeat: &readerpb.Heartbeat{
		Preconfirming: current.freshness.Preconfirming, SealedHeight: current.Sealed().Block,
		FinalHeight: current.Final.Block, Checkpoint: checkpoint,
	}}})
}
