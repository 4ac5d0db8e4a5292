// Package rule decides whether a payment is valid on a state, and computes its effects. It changes no state.
//
// A leader and an audit run it for each payment, and an API for calls and estimates. Every other node only applies the
// effects. See docs/formats/ledger.md.
package rule

import (
	"fmt"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// MaxRecordBytes bounds a transaction and its encoded effects together. It leaves room within chain.MinRecordByteLimit.
const MaxRecordBytes = chain.MaxPaymentBytes + 64<<10

// State is the state before a payment. Reads cannot fail: an implementation whose reads can keeps the error, returns
// zero values, and its caller discards the result.
type State interface {
	GetAccount(address common.Address) (balance uint256.Int, nonce uint64)
	// GetRecord may return a record that has expired.
	GetRecord(key effects.Key) effects.Record
}

// Block is what the rule knows of the block that would hold a payment.
type Block struct {
	ChainID, Number, Timestamp, BaseFee uint64
	// MinimumBalance is what the payer of the fee must have if BaseFee is 0.
	MinimumBalance uint256.Int
	// Authority is zero if the chain has none.
	FeeAccount, Authority common.Address
	// HasCalls is set from protocol version 2 on. Without it there is no envelope, and no address is reserved.
	HasCalls bool
	// HasVersion2Memos is set in protocol version 2. See effects.LocateVersion2Memo.
	HasVersion2Memos bool
}

// NewBlock returns the block of schedule with that number and timestamp.
func NewBlock(schedule chain.Schedule, number, timestamp uint64) Block {
	version := schedule.GetProtocolVersion(number)
	return Block{
		ChainID:          schedule.Genesis.ChainID,
		Number:           number,
		Timestamp:        timestamp,
		BaseFee:          schedule.GetBaseFee(number),
		MinimumBalance:   schedule.GetMinimumBalance(number),
		FeeAccount:       schedule.GetFeeAccount(number),
		Authority:        schedule.GetAuthority(number),
		HasCalls:         version >= chain.ProtocolVersion2,
		HasVersion2Memos: version == chain.ProtocolVersion2,
	}
}

// IsReserved reports whether a payment to address is a call of a function.
func (b *Block) IsReserved(address *common.Address) bool {
	return b.HasCalls && contract.IsReserved(address)
}

// IsPlainTransfer reports whether the effects of a parsed payment follow from its transaction.
func (b *Block) IsPlainTransfer(payment *chain.Payment) bool {
	return payment.Envelope == nil && !b.IsReserved(&payment.To)
}

// CheckEnvelopeSupport returns the refusal of any envelope in the block, or nil.
func (b *Block) CheckEnvelopeSupport() error {
	if b.HasCalls {
		return nil
	}
	return fmt.Errorf("%w: type %#x needs protocol version %d, which this chain has not activated",
		types.ErrTxTypeNotSupported, envelope.Type, chain.ProtocolVersion2)
}

// ComputeFee returns the fee of gasUsed.
func (b *Block) ComputeFee(gasUsed uint64) (fee uint256.Int) {
	fee[1], fee[0] = bits.Mul64(b.BaseFee, gasUsed)
	return fee
}

// LacksMinimumBalance reports whether an account with that balance may pay no fee, because the fee is 0.
func (b *Block) LacksMinimumBalance(balance *uint256.Int) bool {
	return b.BaseFee == 0 && balance.Lt(&b.MinimumBalance)
}

// Executor runs the rule. It keeps its buffers between payments, and is not safe for concurrent use.
type Executor struct {
	State State
	Block Block
	// HasNoFrozenAccount may be set if State has no record of effects.KindFrozen. It spares two reads for each call.
	HasNoFrozenAccount bool

	// isReadable is nil unless the executor serves a query. See restrictedState.
	isReadable func(common.Address) bool
	// payment is nil in a dry run.
	payment *chain.Payment
	// result holds the effects so far.
	result effects.Effects
	overlay
	// output is the result of the last call of a function.
	output []byte
	// single holds the fields of a payment of type 0 to 2.
	single     envelope.Envelope
	singleCall [1]envelope.Call
}

// ComputeEffects returns the effects of a parsed payment whose signers are set, or a *RefusalError. The effects are
// nil for a plain transfer.
func (x *Executor) ComputeEffects(payment *chain.Payment) (*effects.Effects, error) {
	x.begin(payment, payment.Sender)
	refusal := RefusalError{Nonce: payment.Nonce, Value: payment.Value, Fee: x.Block.ComputeFee(payment.GasUsed)}
	refusal.Balance, refusal.ExpectedNonce = x.State.GetAccount(payment.Sender)
	x.balances = append(x.balances, balance{owner: payment.Sender, amount: refusal.Balance})
	if x.Block.HasCalls && payment.Sender == contract.HoldsAddress {
		refusal.Reason = x.executeExpiry(payment)
	} else {
		refusal.Reason = x.executePayment(payment, &refusal)
	}
	if refusal.Reason == nil && x.deferredError != nil {
		refusal.Reason = errOtherFunds
	}
	if refusal.Reason != nil {
		return nil, new(refusal)
	}
	if x.Block.IsPlainTransfer(payment) {
		return nil, nil
	}
	return x.result.Clone(), nil
}

func (x *Executor) begin(payment *chain.Payment, sender common.Address) {
	x.payment = payment
	x.result = effects.Effects{
		Sender: sender, FeePayer: sender,
		Transfers: x.result.Transfers[:0], Writes: x.result.Writes[:0], Events: x.result.Events[:0],
	}
	x.output = nil
	x.resetOverlay()
}

// executePayment returns the reason of a refusal, and completes its other fields. The reasons that no later state
// removes come first, so that a payment that has executed is never refused for its funds.
func (x *Executor) executePayment(payment *chain.Payment, refusal *RefusalError) error {
	content, err := x.selectContent(payment)
	if err != nil {
		return err
	}
	x.result.GasUsed = payment.GasUsed
	refusal.ExpectedNonce = x.getExpectedNonce(content, refusal.ExpectedNonce)
	switch {
	case content.Nonce < refusal.ExpectedNonce:
		return ErrNonceTooLow
	case content.ValidBefore != 0 && x.Block.Timestamp >= content.ValidBefore:
		refusal.ValidBefore = content.ValidBefore
		return ErrExpired
	case payment.FeeCap < x.Block.BaseFee:
		return chain.NewFeeCapError(payment.FeeCap, x.Block.BaseFee)
	case content.Nonce > refusal.ExpectedNonce:
		return ErrNonceTooHigh
	case x.Block.Timestamp < content.ValidAfter:
		return fmt.Errorf("%w: validAfter is %d, and the block's timestamp %d",
			ErrNotYetValid, content.ValidAfter, x.Block.Timestamp)
	}
	if x.Block.IsPlainTransfer(payment) {
		var cost uint256.Int
		if _, isOverflow := cost.AddOverflow(&refusal.Fee, &payment.Value); isOverflow || refusal.Balance.Lt(&cost) {
			return ErrInsufficientFunds
		}
	}
	if err := x.chargeFee(); err != nil {
		return err
	}
	if err := x.useNonce(content); err != nil {
		return err
	}
	if err := x.executeCalls(content.Calls); err != nil {
		return err
	}
	return x.finishResult(len(payment.Raw))
}

// selectContent returns the fields of a payment of any type, and sets the fee payer and the intent ID of the result.
func (x *Executor) selectContent(payment *chain.Payment) (*envelope.Envelope, error) {
	signed := payment.Envelope
	if signed == nil {
		x.singleCall[0] = envelope.Call{To: payment.To, Value: payment.Value, Input: payment.GetMemo()}
		x.single = envelope.Envelope{Nonce: payment.Nonce, Calls: x.singleCall[:]}
		return &x.single, nil
	}
	if err := x.Block.CheckEnvelopeSupport(); err != nil {
		return nil, err
	}
	if signed.FeePayer == (common.Address{}) {
		return nil, fmt.Errorf("%w: the signers of the envelope have not been recovered", chain.ErrInvalidSender)
	}
	x.result.FeePayer = signed.FeePayer
	x.result.IntentID = signed.IntentID
	return signed.Envelope, nil
}

// chargeFee debits the fee payer. No error states the balance of another account than the sender.
func (x *Executor) chargeFee() error {
	payer := &x.result.FeePayer
	if err := x.checkNotFrozen(payer); err != nil {
		return err
	}
	available := x.getBalance(payer, 0)
	fee := x.Block.ComputeFee(x.result.GasUsed)
	switch {
	case x.Block.LacksMinimumBalance(available):
		return fmt.Errorf("%w: the base fee is 0, so the payer of the fee, %s, needs a balance of at least %s",
			ErrInsufficientFunds, payer, x.Block.MinimumBalance.Dec())
	case available.Lt(&fee):
		return fmt.Errorf("%w: the payer of the fee, %s, cannot pay %s", ErrInsufficientFunds, payer, fee.Dec())
	}
	available.Sub(available, &fee)
	return nil
}

func (x *Executor) executeCalls(calls []envelope.Call) error {
	var locator envelope.CallLocator
	if x.payment != nil && len(calls) > 1 {
		locator = envelope.LocateCalls(x.payment.Raw)
	}
	for index := range calls {
		var input effects.Span
		switch {
		case x.payment == nil:
		case len(calls) == 1:
			input = x.payment.Memo
		default:
			input = effects.NewSpanBefore(locator.FindNextInputEnd(), len(calls[index].Input))
		}
		if err := x.executeCall(&calls[index], input); err != nil {
			if len(calls) == 1 {
				return err
			}
			return fmt.Errorf("%w (in calls[%d])", err, index)
		}
	}
	return nil
}

// executeCall takes the span of call.Input in the transaction, which is empty in a dry run.
func (x *Executor) executeCall(call *envelope.Call, input effects.Span) error {
	if err := x.checkNotFrozen(&x.result.Sender); err != nil {
		return err
	}
	if x.Block.IsReserved(&call.To) {
		return x.callFunction(call, input)
	}
	if err := x.checkNotFrozen(&call.To); err != nil {
		return err
	}
	return x.moveFunds(&x.result.Sender, &call.To, 0, &call.Value, &input)
}

// finishResult numbers the logs, and checks the size of the effects.
func (x *Executor) finishResult(signedBytes int) error {
	if x.result.CountLogs() > 0 {
		x.result.FirstLogIndex = x.State.GetRecord(effects.LogCountKey).GetLogCount(x.Block.Number)
	}
	limit := min(effects.MaxEncodedBytes, MaxRecordBytes-signedBytes)
	byteCount := x.result.CountEncodedBytes()
	if byteCount <= limit {
		return nil
	}
	err := fmt.Errorf("%w: the effects take %d bytes, at most %d fit; send fewer calls", ErrLimit, byteCount, limit)
	if len(x.debitedAccounts) == 0 {
		return err
	}
	// The size depends on the holds, the allowances and the balances of those accounts.
	x.deferError(err)
	return nil
}
