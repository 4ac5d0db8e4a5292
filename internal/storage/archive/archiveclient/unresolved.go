package archiveclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// FindUnresolvedPayment asks node whether it has the payment with that hash or intent ID on disk in a batch that is not final.
func (c *Client) FindUnresolvedPayment(ctx context.Context, node wire.NodeID, hash common.Hash) (found chainview.HolderAnswer, _ error) {
	index := slices.IndexFunc(c.producers, func(source *producer) bool { return source.Node == node })
	if index < 0 {
		return found, archiveapi.MarkUnavailable(fmt.Errorf("%s has no endpoint", node))
	}
	response, err := c.producers[index].send(ctx, archiveapi.UnresolvedMethod, &archiveapi.Query{Hash: hash})
	if err != nil {
		return found, archiveapi.MarkUnavailable(err)
	}
	defer response.close()
	answer, err := decodeAnswer[archiveapi.UnresolvedAnswer](response)
	if answer == nil || err != nil {
		return found, archiveapi.MarkUnavailable(fmt.Errorf("decode the answer of %s: %w", node, err))
	}
	if found.MayLackBatches = answer.MayLackBatches; len(answer.Raw) == 0 {
		return found, nil
	}
	found.Payment, err = chain.ParsePayment(c.genesis, answer.Raw)
	if err != nil || found.Payment.Hash != hash && !hasIntentID(found.Payment, answer.Sender, hash) {
		return chainview.HolderAnswer{}, archiveapi.MarkUnavailable(fmt.Errorf("%s answered with other bytes than those of payment %s", node, hash))
	}
	found.Payment.Sender = answer.Sender
	return found, nil
}

func hasIntentID(payment *chain.Payment, sender common.Address, intentID common.Hash) bool {
	signed := payment.Envelope
	return signed != nil && envelope.ComputeIntentID(signed.ComputeSenderDigest(), sender) == intentID
}
