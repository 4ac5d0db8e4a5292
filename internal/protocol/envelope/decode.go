package envelope

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/rlplist"
)

// Errors of Decode and Validate. The wrapped text names the field.
var (
	ErrUnsupportedField = errors.New("unsupported field")
	ErrInvalid          = errors.New("invalid envelope")
)

// IsEnvelope reports whether a transaction starts with Type.
func IsEnvelope(raw []byte) bool { return len(raw) > 0 && raw[0] == Type }

// Decode replaces e with the envelope in raw, whose signatures may be missing. It accepts only canonical RLP, so Encode
// returns raw. The Input of each call and SenderSignature are parts of raw.
func (e *Envelope) Decode(raw []byte) error {
	if !IsEnvelope(raw) {
		return fmt.Errorf("%w: the first byte is not %#x", ErrInvalid, Type)
	}
	elements, trailing, err := rlp.SplitList(raw[1:])
	if err != nil {
		return err
	}
	if len(trailing) != 0 {
		return rlp.ErrMoreThanOneValue
	}
	*e = Envelope{}
	reader := rlplist.NewReader(elements)
	e.ChainID = reader.ReadUint64()
	e.MaxPriorityFee.SetBytes(reader.ReadInteger())
	e.MaxFee.SetBytes(reader.ReadInteger())
	e.Gas = reader.ReadUint64()
	reader.RecordError(e.decodeCalls(reader.ReadList()))
	reader.RecordError(e.decodeAccessList(reader.ReadList()))
	e.NonceKey.SetBytes(reader.ReadInteger())
	e.Nonce = reader.ReadUint64()
	e.ValidBefore = reader.ReadUint64()
	e.ValidAfter = reader.ReadUint64()
	if len(reader.ReadString()) > 0 {
		return fmt.Errorf("%w: feeToken; fees are paid in the native asset", ErrUnsupportedField)
	}
	reader.RecordError(e.decodeFeePayerSignature(&reader))
	if authorizations := reader.ReadList(); authorizations.HasMore() {
		return fmt.Errorf("%w: authorizationList", ErrUnsupportedField)
	}
	if reader.IsAtList() {
		return fmt.Errorf("%w: keyAuthorization", ErrUnsupportedField)
	}
	if reader.HasMore() {
		e.SenderSignature = reader.ReadString()
		if len(e.SenderSignature) == 0 {
			reader.RecordError(fmt.Errorf("%w: senderSignature is empty", ErrInvalid))
		}
	}
	return reader.CheckEnd()
}

func (e *Envelope) decodeCalls(calls rlplist.Reader) error {
	callCount := 0
	for counter := calls; counter.HasMore(); callCount++ {
		if callCount == MaxCallCount {
			return fmt.Errorf("%w: calls has more than %d elements", ErrInvalid, MaxCallCount)
		}
		counter.ReadList()
	}
	e.Calls = make([]Call, callCount)
	for index := range e.Calls {
		e.Calls[index].decode(&calls, index)
	}
	return calls.CheckEnd()
}

// decode reads the next element of calls, which has that index.
func (c *Call) decode(calls *rlplist.Reader, index int) {
	fields := calls.ReadList()
	to := fields.ReadString()
	c.Value.SetBytes(fields.ReadInteger())
	c.Input = fields.ReadString()
	calls.RecordError(fields.CheckEnd())
	if len(to) != common.AddressLength {
		calls.RecordError(fmt.Errorf("%w: calls[%d].to has %d bytes, expected %d; contract creation is not supported",
			ErrInvalid, index, len(to), common.AddressLength))
	}
	copy(c.To[:], to)
}

// DecodeFirstCall returns the first call of raw, which Decode must accept. It reads no other.
func DecodeFirstCall(raw []byte) (call Call) {
	calls := LocateCalls(raw)
	call.decode(&calls.reader, 0)
	return call
}

// CallLocator gives the positions of the calls in an encoded envelope, in their order.
type CallLocator struct {
	reader rlplist.Reader
	// end is the offset in the envelope at which the list of calls ends.
	end int
}

// LocateCalls returns the locator for raw, which Decode must accept.
func LocateCalls(raw []byte) CallLocator {
	const precedingFieldCount = 4
	outer := rlplist.NewReader(raw[1:])
	fields := outer.ReadList()
	for range precedingFieldCount {
		fields.ReadString()
	}
	calls := fields.ReadList()
	return CallLocator{reader: calls, end: len(raw) - fields.CountRemainingBytes()}
}

// FindNextInputEnd moves to the next call, and returns the offset at which its input, the last field, ends.
func (l *CallLocator) FindNextInputEnd() int {
	l.reader.ReadList()
	return l.end - l.reader.CountRemainingBytes()
}

func (e *Envelope) decodeAccessList(tuples rlplist.Reader) error {
	for tuples.HasMore() {
		offset := len(tuples.GetConsumed())
		tuples.ReadList()
		var tuple types.AccessTuple
		tuples.RecordError(rlp.DecodeBytes(tuples.GetConsumed()[offset:], &tuple))
		e.AccessList = append(e.AccessList, tuple)
	}
	return tuples.CheckEnd()
}

func (e *Envelope) decodeFeePayerSignature(reader *rlplist.Reader) error {
	if !reader.IsAtList() {
		mark := reader.ReadString()
		e.IsSponsored = len(mark) > 0
		if len(mark) > 1 || e.IsSponsored && mark[0] != sponsorMark {
			return fmt.Errorf("%w: feePayerSignature is a string of %d bytes, expected a list", ErrInvalid, len(mark))
		}
		return nil
	}
	fields := reader.ReadList()
	parity := fields.ReadUint64()
	r := fields.ReadInteger()
	s := fields.ReadInteger()
	if err := fields.CheckEnd(); err != nil {
		return fmt.Errorf("%w: feePayerSignature: %w", ErrInvalid, err)
	}
	if parity > 1 {
		return fmt.Errorf("%w: feePayerSignature has yParity %d, expected 0 or 1", ErrInvalid, parity)
	}
	e.IsSponsored = true
	e.FeePayerSignature = make([]byte, Secp256k1Bytes)
	copy(e.FeePayerSignature[scalarBytes-len(r):], r)
	copy(e.FeePayerSignature[2*scalarBytes-len(s):], s)
	e.FeePayerSignature[2*scalarBytes] = byte(parity)
	return nil
}

// Validate checks the calls, the nonce and the validity window. It checks no signature, fee or gas.
func (e *Envelope) Validate() error {
	switch {
	case len(e.Calls) == 0 || len(e.Calls) > MaxCallCount:
		return fmt.Errorf("%w: calls has %d elements, expected 1 to %d", ErrInvalid, len(e.Calls), MaxCallCount)
	case e.Nonce > MaxNonce:
		return fmt.Errorf("%w: nonce is %d, expected at most %d", ErrInvalid, e.Nonce, uint64(MaxNonce))
	case e.ValidBefore != 0 && e.ValidBefore <= e.ValidAfter:
		return fmt.Errorf("%w: validBefore is %d, expected more than validAfter, %d",
			ErrInvalid, e.ValidBefore, e.ValidAfter)
	case e.ValidBefore == 0 && e.HasExpiringNonce():
		return fmt.Errorf("%w: validBefore is missing, which an expiring nonce needs", ErrInvalid)
	}
	return nil
}
