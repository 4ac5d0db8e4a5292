package chainview

import "fmt"

// Errors of a lookup by payment hash. Both wrap ErrPruned, and clients match on their texts.
var (
	// ErrPaymentPruned means that the index of the pruned blocks has the payment.
	ErrPaymentPruned = fmt.Errorf("%w: the payment is final", ErrPruned)
	// ErrPaymentMaybePruned means that no indexed block has the payment, and that some pruned blocks have no index.
	ErrPaymentMaybePruned = fmt.Errorf("%w: cannot tell whether the payment is final", ErrPruned)
)
