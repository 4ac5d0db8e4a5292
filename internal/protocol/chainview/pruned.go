package chainview

import (
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Errors of a lookup by payment hash. Both wrap ErrPruned, and clients match on their texts.
var (
	// ErrPaymentPruned means that the index of the pruned blocks has 124 bits of the payment's hash, or only 62 for a block that an
	// earlier release indexed. A signer can construct two payments that share 62, so the text does not claim that it is final.
	ErrPaymentPruned = fmt.Errorf("%w: cannot tell whether the payment is final: its hash prefix matches", ErrPruned)
	// ErrPaymentMaybePruned means that no indexed block has the payment, and that some pruned blocks have no index.
	ErrPaymentMaybePruned = fmt.Errorf("%w: cannot tell whether the payment is final", ErrPruned)
)

// ErrPartlyPruned accompanies an ErrUnavailable if a producer has pruned the data, and another, which may retain it, did not answer.
var ErrPartlyPruned = errors.New("pruned by the producers that answered")

// IsPrunedInReach reports whether err is ErrPruned or ErrPartlyPruned. It serves a read that can do without pruned data.
func IsPrunedInReach(err error) bool {
	return errors.Is(err, ErrPruned) || errors.Is(err, ErrPartlyPruned)
}

const prunedMatchFormat = " a payment in block %d at index %d, which is no longer retained; do not pay again"

// PrunedMatchError is an ErrPaymentPruned with the slot that matches.
type PrunedMatchError struct{ Slot chain.Slot }

func (e *PrunedMatchError) Error() string {
	return ErrPaymentPruned.Error() + fmt.Sprintf(prunedMatchFormat, e.Slot.Block, e.Slot.Index)
}

func (e *PrunedMatchError) Unwrap() error { return ErrPaymentPruned }

// ParsePrunedMatch is the inverse of PrunedMatchError.Error, which the archive protocol sends.
func ParsePrunedMatch(message string) (_ *PrunedMatchError, isMatch bool) {
	match := new(PrunedMatchError)
	_, err := fmt.Sscanf(message, ErrPaymentPruned.Error()+prunedMatchFormat, &match.Slot.Block, &match.Slot.Index)
	return match, err == nil
}
