package client

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// NeedsTransaction reports whether the verified paymentProof discloses a memo that it does not prove. That concerns
// only a payment of one transfer of an asset in a block of protocol version 2, which may commit to other bytes.
func (v *Verifier) NeedsTransaction(paymentProof *PaymentProof) bool {
	return v.proofs.NeedsTransaction(paymentProof)
}

// CompleteProof adds the signed transaction to the verified paymentProof if Verifier.NeedsTransaction is true, which
// corrects and proves its memo. It adds nothing if the node refuses the transaction, as a private one does to the
// receiver of an envelope. The memo then stays unproven, because nothing proves that the payment is an envelope.
func (c *Client) CompleteProof(ctx context.Context, verifier *Verifier, paymentProof *PaymentProof) error {
	if !verifier.NeedsTransaction(paymentProof) {
		return nil
	}
	hash := paymentProof.GetClaim().TransactionHash
	raw, err := c.fetchTransaction(ctx, hash)
	if isUnauthorized(err) {
		return c.requireEnvelope(ctx, paymentProof)
	}
	if err != nil {
		return err
	}
	paymentProof.AttachTransaction(raw)
	return nil
}

// requireEnvelope returns an error unless the gateway says that the payment of paymentProof is an envelope.
func (c *Client) requireEnvelope(ctx context.Context, paymentProof *PaymentProof) error {
	hash := paymentProof.GetClaim().TransactionHash
	var transaction struct{ Type hexutil.Uint64 }
	if err := c.Call(ctx, &transaction, "eth_getTransactionByHash", hash); err != nil {
		return err
	}
	if transaction.Type != envelope.Type {
		return fmt.Errorf("the gateway refused the transaction %s of type %d, which proves the memo", hash, transaction.Type)
	}
	return nil
}
