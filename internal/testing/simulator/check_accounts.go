package simulator

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// checkAccounts compares a nonce that a new view serves, at its head and at its final seal, with the entries of that
// chain. An embedded gateway reads it from the sealer's ledger, which may be ahead of the view or on another fork.
func (c *cluster) checkAccounts(f *follower, view *chainview.View) {
	for _, entry := range []*chain.Entry{view.Head(), view.Final} {
		batch := c.history.entries[entry.Hash]
		for batch != nil && batch.Kind != chain.KindBatch {
			batch = batch.parent
		}
		if batch == nil {
			continue
		}
		payments := batch.Payments()
		last := &payments[len(payments)-1]
		if !last.UsesAccountNonce() {
			continue
		}
		account, err := f.machine.Replica().GetAccount(last.Sender, entry.Position())
		// Only a sealer that has reverted the batch, or has finalized another fork, may lack its state.
		isLost := f.node.sealer != nil && entry != view.Final && !f.node.sealer.accounts.Contains(batch.Position())
		if err == nil && account.Nonce != last.Nonce+1 || err != nil && !isLost {
			c.fail(CheckAnswer, "%s reads nonce %d and error %v for %s after %s, expected %d",
				f.node, account.Nonce, err, last.Sender, entry.Position(), last.Nonce+1)
		}
	}
}
