package rule

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	// MaxNonceKeyCount bounds the nonce keys that one account ever uses. A used key is never forgotten.
	MaxNonceKeyCount = 1 << 16
	// MaxExpiringNoncesPerMinute bounds the expiring nonces of one account whose validBefore is in one minute.
	MaxExpiringNoncesPerMinute = 1 << 18
	// MaxChainExpiringRecordsPerMinute bounds them for all accounts, counting one more for each of these accounts.
	MaxChainExpiringRecordsPerMinute = 1 << 23

	secondsPerMinute = 60
	secondsPerDay    = 24 * 60 * secondsPerMinute
	// maxExpiry keeps the end of the day of an expiry within the 32 bits of effects.Record.ExpiresAt.
	maxExpiry = math.MaxUint32 - secondsPerDay
)

// getPeriod returns the number and the end of the period of periodSeconds that has expiresAt. A limit on the records
// that expire in one period needs a counter that only rises, and that expires with the last of them.
func getPeriod(expiresAt uint64, periodSeconds uint32) (number, end uint32) {
	number = uint32(expiresAt) / periodSeconds
	return number, (number + 1) * periodSeconds
}

func getKeyedNonceKey(account *common.Address, nonceKey *uint256.Int) effects.Key {
	encoded := nonceKey.Bytes32()
	return hashKey(kindKeyedNonce, account[:], encoded[:])
}

func getExpiringNonceKey(intentID *common.Hash) effects.Key {
	return replaceKind(effects.Key(intentID[:]), kindExpiringNonce)
}

// getExpectedNonce returns the next nonce of the sequence of content. An expiring nonce is a sequence of its own.
func (x *Executor) getExpectedNonce(content *envelope.Envelope, accountNonce uint64) uint64 {
	switch {
	case content.NonceKey.IsZero():
		return accountNonce
	case content.HasExpiringNonce():
		return content.Nonce + x.getUint64(getExpiringNonceKey(&x.result.IntentID))
	default:
		return x.getUint64(getKeyedNonceKey(&x.result.Sender, &content.NonceKey))
	}
}

// useNonce takes a nonce that is the expected one.
func (x *Executor) useNonce(content *envelope.Envelope) error {
	sender := &x.result.Sender
	if content.NonceKey.IsZero() {
		x.result.NextNonce = content.Nonce + 1
		return nil
	}
	if content.HasExpiringNonce() {
		return x.useExpiringNonce(content.ValidBefore)
	}
	isNewKey := content.Nonce == 0
	if isNewKey && !x.tryIncrement(effects.NewAccountKey(kindNonceKeyCount, 0, sender), 1, MaxNonceKeyCount, 0) {
		return fmt.Errorf("%w: the sender has used %d nonce keys; use one of them again", ErrLimit, MaxNonceKeyCount)
	}
	x.setUint64(getKeyedNonceKey(sender, &content.NonceKey), content.Nonce+1)
	return nil
}

// useExpiringNonce remembers the intent until validBefore, from which the validity window refuses it. The timestamps of
// a chain never fall, so one of the two always does.
func (x *Executor) useExpiringNonce(validBefore uint64) error {
	if validBefore-x.Block.Timestamp > envelope.MaxExpiringNonceSeconds || validBefore > maxExpiry {
		return fmt.Errorf(
			"%w: validBefore is %d, and an expiring nonce allows at most %d s after the block's timestamp, %d",
			ErrNotYetValid,
			validBefore,
			envelope.MaxExpiringNonceSeconds,
			x.Block.Timestamp,
		)
	}
	minute, end := getPeriod(validBefore, secondsPerMinute)
	senderCounter := effects.NewAccountKey(kindExpiringNonceCount, minute, &x.result.Sender)
	if !x.tryIncrement(senderCounter, 1, MaxExpiringNoncesPerMinute, end) {
		return fmt.Errorf("%w: the sender has %d expiring nonces with a validBefore in the same minute; use nonce keys",
			ErrLimit, MaxExpiringNoncesPerMinute)
	}
	recordCount := uint64(1)
	if x.getUint64(senderCounter) == 1 {
		recordCount++
	}
	chainCounter := effects.NewAccountKey(kindExpiringNonceCount, minute, &common.Address{})
	if !x.tryIncrement(chainCounter, recordCount, MaxChainExpiringRecordsPerMinute, end) {
		return fmt.Errorf(
			"%w: the chain has too many expiring nonces with a validBefore in the same minute; use nonce keys",
			ErrLimit,
		)
	}
	x.setRecord(getExpiringNonceKey(&x.result.IntentID), uint256.Int{1}, uint32(validBefore))
	return nil
}

func (x *Executor) getNonce(account common.Address, nonceKey uint256.Int) uint64 {
	if x.isHidden(&account) {
		return 0
	}
	if nonceKey.IsZero() {
		_, nonce := x.State.GetAccount(account)
		return nonce
	}
	return x.getUint64(getKeyedNonceKey(&account, &nonceKey))
}

func (x *Executor) callGetNonce(call invocation) error {
	return x.returnInteger(uint256.Int{x.getNonce(call.getAddress(0), call.getInteger(1))})
}
