package chainview

import "fmt"

// Errors of a lookup by payment hash. Both wrap ErrPruned, and clients match on their texts.
var (
	// ErrPaymentPruned means that the index of the pruned blocks has the first 62 bits of the payment's hash. That is
	// the payment, unless its signer constructed two with that prefix, so the text does not claim that it is final.
	ErrPaymentPruned = fmt.Errorf("%w: cannot tell whether the payment is final: its hash prefix matches", ErrPruned)
	// ErrPaymentMaybePruned means that no indexed block has the payment, and that some pruned blocks have no index.
	ErrPaymentMaybePruned = fmt.Errorf("%w: cannot tell whether the payment is final", ErrPruned)
)
