package chainview

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// IntentScope says whose intent IDs a lookup by hash may find. Unlike a hash, an intent ID does not depend on a
// signature, so others could guess it. Each source of a lookup therefore treats one outside the scope as absent, and
// the lookup takes the steps of any absent hash. The zero value includes every sender.
type IntentScope struct {
	IsRestricted bool
	// Senders applies if IsRestricted is set. It must not be modified.
	Senders []common.Address
}

// Includes reports whether the lookup may find the intent IDs of sender.
func (s IntentScope) Includes(sender common.Address) bool {
	return !s.IsRestricted || slices.Contains(s.Senders, sender)
}

// Hides reports whether a lookup of key that has found payment must treat it as absent. payment may be nil.
func (s IntentScope) Hides(key common.Hash, payment *chain.Payment) bool {
	return payment != nil && payment.Hash != key && !s.Includes(payment.Sender)
}

type intentScopeKey struct{}

// WithIntentScope returns the context of a lookup in the history that has scope.
func WithIntentScope(ctx context.Context, scope IntentScope) context.Context {
	return context.WithValue(ctx, intentScopeKey{}, scope)
}

// GetIntentScope returns the scope of WithIntentScope, or the zero value.
func GetIntentScope(ctx context.Context) IntentScope {
	scope, _ := ctx.Value(intentScopeKey{}).(IntentScope)
	return scope
}
