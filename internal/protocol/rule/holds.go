package rule

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The limits of holds.
const (
	// MaxHoldSeconds bounds expiresAt, from the block's timestamp.
	MaxHoldSeconds = 31 * secondsPerDay
	// MaxOpenHoldCount bounds the holds of one payer that have not ended. One moveFrozenFunds can release them all.
	MaxOpenHoldCount = 256
	// MaxHoldsPerDay bounds the holds of one payer, ended or not, whose expiresAt is in one UTC day.
	MaxHoldsPerDay = 1 << 14
)

const expirySaltTag = "zanzibar expiry"

// hold is the state of one ID of a payer. Its money is in the balance of contract.HoldsAddress.
//
// An open hold has four records: its terms, its amount, a timer with the payer, the slot and a salt, and that slot of
// the payer, which has the ID. Only the terms outlive it, until expiresAt, which keeps the ID reserved.
type hold struct {
	payer, payee common.Address
	id           common.Hash
	asset        uint32
	// expiresAt is 0 if the ID is free, and amount is 0 unless the hold is open.
	expiresAt uint32
	amount    uint256.Int
	// termsKey differs from the keys of the amount and the timer only in its kind.
	termsKey effects.Key
}

// The offsets in the 32 bytes of a hold's terms, which end with the payee, and in those of its timer, with the payer.
const (
	termsExpiryOffset = 0
	termsAssetOffset  = 4
	timerSlotOffset   = 0
	timerSaltOffset   = 1
	addressOffset     = wordBytes - common.AddressLength
)

func (x *Executor) loadHold(payer common.Address, id common.Hash) hold {
	key := hashKey(kindHoldTerms, payer[:], id[:])
	terms := encodeWords(x.getValue(key))
	payee := common.Address(terms[addressOffset:])
	if x.isHidden(&payer) && x.isHidden(&payee) {
		return hold{payer: payer, id: id, termsKey: key}
	}
	return hold{
		payer:     payer,
		payee:     payee,
		id:        id,
		asset:     binary.BigEndian.Uint32(terms[termsAssetOffset:]),
		expiresAt: binary.BigEndian.Uint32(terms[termsExpiryOffset:]),
		amount:    x.getValue(replaceKind(key, kindHoldAmount)),
		termsKey:  key,
	}
}

func (h *hold) encodeTerms() (value uint256.Int) {
	terms := convertToTopic(h.payee)
	binary.BigEndian.PutUint32(terms[termsExpiryOffset:], h.expiresAt)
	binary.BigEndian.PutUint32(terms[termsAssetOffset:], h.asset)
	value.SetBytes32(terms[:])
	return value
}

func getSlotKey(payer *common.Address, slot int) effects.Key {
	return effects.NewAccountKey(kindHoldSlot, uint32(slot), payer)
}

// getSlotMaskKey names the record that has one bit for each slot of payer that is in use.
func getSlotMaskKey(payer *common.Address) effects.Key {
	return effects.NewAccountKey(kindHoldSlotMask, 0, payer)
}

func (x *Executor) toggleSlot(payer *common.Address, slot int) {
	mask := x.getValue(getSlotMaskKey(payer))
	mask[slot/64] ^= 1 << (slot % 64)
	x.setRecord(getSlotMaskKey(payer), mask, 0)
}

// findFreeSlot returns MaxOpenHoldCount if there is none.
func (x *Executor) findFreeSlot(payer *common.Address) int {
	for index, word := range x.getValue(getSlotMaskKey(payer)) {
		if ^word != 0 {
			return 64*index + bits.TrailingZeros64(^word)
		}
	}
	return MaxOpenHoldCount
}

func (x *Executor) getSlotID(payer *common.Address, slot int) common.Hash {
	id := x.getValue(getSlotKey(payer, slot))
	return id.Bytes32()
}

func (x *Executor) readTimer(key effects.Key) (payer common.Address, slot int) {
	timer := encodeWords(x.getValue(key))
	return common.Address(timer[addressOffset:]), int(timer[timerSlotOffset])
}

func (x *Executor) emitHoldEvent(name string, held *hold, values ...uint256.Int) {
	x.emitEvent(contract.HoldsAddress, contract.Holds, name, encodeWords(values...),
		convertToTopic(held.payer), held.id, convertToTopic(held.payee))
}

func (x *Executor) callGetHold(call invocation) error {
	held := x.loadHold(call.getAddress(0), common.Hash(call.getWord(1)))
	x.output = encodeWords(convertToInteger(held.payee), convertToInteger(effects.GetAssetAddress(held.asset)),
		held.amount, uint256.Int{uint64(held.expiresAt)})
	return nil
}

func (x *Executor) callAuthorize(call invocation) error {
	held := x.loadHold(x.result.Sender, common.Hash(call.getWord(0)))
	if held.expiresAt != 0 {
		return fmt.Errorf("%w: the ID %s is reserved until %d", ErrInvalidHold, held.id, held.expiresAt)
	}
	assetAddress, expiresAt := call.getAddress(2), call.getInteger(4)[0]
	latestExpiry := min(x.Block.Timestamp+MaxHoldSeconds, maxExpiry)
	if expiresAt <= x.Block.Timestamp || expiresAt > latestExpiry {
		return fmt.Errorf("%w: expiresAt is %d, expected %d to %d",
			ErrInvalidCall, expiresAt, x.Block.Timestamp+1, latestExpiry)
	}
	asset, err := x.findAsset(&assetAddress)
	if err != nil {
		return err
	}
	held.payee = call.getAddress(1)
	held.asset = asset
	held.amount = call.getInteger(3)
	held.expiresAt = uint32(expiresAt)
	if held.amount.IsZero() {
		return fmt.Errorf("%w: amount is 0", ErrInvalidCall)
	}
	if err := x.checkReceiver(&held.payee); err != nil {
		return err
	}
	if err := x.openHold(&held); err != nil {
		return err
	}
	x.emitHoldEvent("HoldAuthorized", &held, convertToInteger(assetAddress), held.amount, uint256.Int{expiresAt})
	return nil
}

func (x *Executor) openHold(held *hold) error {
	slot := x.findFreeSlot(&held.payer)
	if slot == MaxOpenHoldCount {
		return fmt.Errorf("%w: the payer has %d open holds", ErrLimit, MaxOpenHoldCount)
	}
	day, end := getPeriod(uint64(held.expiresAt), secondsPerDay)
	if !x.tryIncrement(effects.NewAccountKey(kindHoldIDCount, day, &held.payer), 1, MaxHoldsPerDay, end) {
		return fmt.Errorf("%w: the payer has %d holds with an expiresAt in the same UTC day", ErrLimit, MaxHoldsPerDay)
	}
	timer := convertToTopic(held.payer)
	timer[timerSlotOffset] = byte(slot)
	copy(timer[timerSaltOffset:addressOffset], x.getExpirySalt())
	x.toggleSlot(&held.payer, slot)
	x.setRecord(getSlotKey(&held.payer, slot), *new(uint256.Int).SetBytes32(held.id[:]), 0)
	x.setRecord(held.termsKey, held.encodeTerms(), 0)
	x.setRecord(replaceKind(held.termsKey, kindHoldAmount), held.amount, 0)
	x.setRecord(replaceKind(held.termsKey, effects.KindTimer), *new(uint256.Int).SetBytes32(timer[:]), held.expiresAt)
	return x.moveFunds(&held.payer, &contract.HoldsAddress, held.asset, &held.amount, nil)
}

// getExpirySalt returns bytes that follow from the signature of the payment, which it hashes once for all its holds.
// An expiry has no signature, so whoever guessed the terms of a hold could otherwise compute its hash and its leaf.
func (x *Executor) getExpirySalt() []byte {
	if x.expirySalt == (common.Hash{}) {
		input := []byte(expirySaltTag)
		if x.payment != nil {
			input = append(input, x.payment.Raw...)
		}
		x.expirySalt = sha256fast.Sum256(input)
	}
	return x.expirySalt[:]
}

// endHold returns all money of an open hold to its payer, even to a frozen one.
func (x *Executor) endHold(held *hold) error {
	timerKey := replaceKind(held.termsKey, effects.KindTimer)
	_, slot := x.readTimer(timerKey)
	x.toggleSlot(&held.payer, slot)
	x.deleteRecord(getSlotKey(&held.payer, slot))
	x.deleteRecord(timerKey)
	x.deleteRecord(replaceKind(held.termsKey, kindHoldAmount))
	if uint64(held.expiresAt) > x.Block.Timestamp {
		x.setRecord(held.termsKey, held.encodeTerms(), held.expiresAt)
	} else {
		x.deleteRecord(held.termsKey)
	}
	return x.moveFunds(&contract.HoldsAddress, &held.payer, held.asset, &held.amount, nil)
}

// refundHold ends an open hold with that event.
func (x *Executor) refundHold(held *hold, eventName string) error {
	if err := x.endHold(held); err != nil {
		return err
	}
	x.emitHoldEvent(eventName, held, held.amount)
	return nil
}

// loadPayeeHold returns an open hold whose payee is the sender. Any other sender cannot tell whether the hold exists.
func (x *Executor) loadPayeeHold(call invocation) (hold, error) {
	held := x.loadHold(call.getAddress(0), common.Hash(call.getWord(1)))
	if held.expiresAt == 0 || held.payee != x.result.Sender {
		return held, fmt.Errorf("%w: %s has no hold %s whose payee is the sender", ErrInvalidHold, held.payer, held.id)
	}
	if held.amount.IsZero() {
		return held, fmt.Errorf("%w: the hold %s of %s has ended", ErrInvalidHold, held.id, held.payer)
	}
	return held, nil
}

// callCapture refunds the hold and then pays from the payer, so that the payment is listed for both sides.
func (x *Executor) callCapture(call invocation) error {
	held, err := x.loadPayeeHold(call)
	if err != nil {
		return err
	}
	amount := call.getInteger(2)
	switch {
	case x.Block.Timestamp >= uint64(held.expiresAt):
		return fmt.Errorf("%w: the hold %s of %s ran out at %d", ErrInvalidHold, held.id, held.payer, held.expiresAt)
	case amount.IsZero() || amount.Gt(&held.amount):
		return fmt.Errorf("%w: amount is %s, expected 1 to %s", ErrInvalidCall, amount.Dec(), held.amount.Dec())
	}
	if err := x.checkNotFrozen(&held.payer); err != nil {
		return err
	}
	if err := x.endHold(&held); err != nil {
		return err
	}
	if err := x.moveFunds(&held.payer, &held.payee, held.asset, &amount, nil); err != nil {
		return err
	}
	x.emitHoldEvent("HoldCaptured", &held, amount)
	return nil
}

func (x *Executor) callRelease(call invocation) error {
	held, err := x.loadPayeeHold(call)
	if err != nil {
		return err
	}
	return x.refundHold(&held, "HoldReleased")
}

func (x *Executor) releaseAllHolds(payer *common.Address, asset uint32) error {
	for index, word := range x.getValue(getSlotMaskKey(payer)) {
		for ; word != 0; word &= word - 1 {
			held := x.loadHold(*payer, x.getSlotID(payer, 64*index+bits.TrailingZeros64(word)))
			if held.asset != asset {
				continue
			}
			if err := x.refundHold(&held, "HoldReleased"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (*Executor) callExpire(invocation) error {
	return fmt.Errorf("%w: only the chain calls expire, once the hold's expiresAt has passed", ErrUnauthorized)
}

// IsExpiry reports whether an executed payment is a result of NewExpiry, which nobody has signed or waits for.
func IsExpiry(payment *chain.Payment) bool {
	return payment.Effects != nil && payment.Sender == contract.HoldsAddress
}

// NewExpiry returns the payment that ends the hold of a record of effects.KindTimer in the state.
func (x *Executor) NewExpiry(timerKey effects.Key) *chain.Payment {
	x.begin(nil, contract.HoldsAddress)
	payer, slot := x.readTimer(timerKey)
	payment := new(chain.Payment)
	if err := payment.Decode(x.encodeExpiry(new(x.loadHold(payer, x.getSlotID(&payer, slot))))); err != nil {
		panic(fmt.Errorf("decode the expiry of a hold of %s: %w", payer, err))
	}
	payment.Sender = contract.HoldsAddress
	payment.GasUsed = 0
	return payment
}

// encodeExpiry returns an EIP-1559 transaction with no gas and no signature, which Ethereum's tools can read and no
// node accepts from a client. Its nonce is expiresAt, so each hold has another hash.
func (x *Executor) encodeExpiry(held *hold) []byte {
	timer := encodeWords(x.getValue(replaceKind(held.termsKey, effects.KindTimer)))
	salt := common.RightPadBytes(timer[timerSaltOffset:addressOffset], wordBytes)
	input := slices.Concat(contract.Holds.Methods["expire"].ID, convertToTopic(held.payer).Bytes(), held.id[:], salt)
	const zero = uint64(0)
	fields := []any{
		x.Block.ChainID,
		held.expiresAt,
		zero,
		zero,
		zero,
		contract.HoldsAddress,
		zero,
		input,
		[]any{},
		zero,
		zero,
		zero,
	}
	return append([]byte{types.DynamicFeeTxType}, chain.MustEncodeRLP(fields)...)
}

func (x *Executor) executeExpiry(payment *chain.Payment) error {
	input := payment.GetMemo()
	if len(input) != selectorBytes+3*wordBytes {
		return fmt.Errorf("%w: an expiry has %d bytes of input", ErrInvalidCall, len(input))
	}
	call := invocation{arguments: input[selectorBytes:]}
	held := x.loadHold(call.getAddress(0), common.Hash(call.getWord(1)))
	isDue := !held.amount.IsZero() && uint64(held.expiresAt) <= x.Block.Timestamp
	if !isDue || !bytes.Equal(payment.Raw, x.encodeExpiry(&held)) {
		return fmt.Errorf(
			"%w: the payment is not the expiry of an open hold whose expiresAt has passed",
			ErrInvalidHold,
		)
	}
	if err := x.refundHold(&held, "HoldExpired"); err != nil {
		return err
	}
	return x.finishResult(len(payment.Raw))
}
