package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	statusMethod = "zanzibar_getTransactionStatus"
	// quorumSearchTimeout outlasts the 500 ms for which a node waits for a fresh view.
	quorumSearchTimeout = 750 * time.Millisecond
)

// PaymentStatus is what the chain says about one payment.
type PaymentStatus struct {
	Status Status
	// Position is zero unless the chain holds the payment.
	Position
	// Reason is set for StatusRejected.
	Reason string
	// ExecutedHash is set for StatusRejected if the same envelope is final with that other hash. The payment is made.
	ExecutedHash common.Hash
	// Voided lists the earlier positions of the payment that a void cancelled. They include its current position if
	// it was preconfirmed there with other transfers or logs.
	Voided []Position
	// FinalHeight is that of the node that answered. A payment with another status than StatusFinal is in no block up to it.
	FinalHeight uint64
	// HasQuorum is false if the node reached only a solo producer, so that the other two may know more.
	HasQuorum bool
}

// ParsePaymentStatus decodes the result of zanzibar_getTransactionStatus.
func ParsePaymentStatus(result []byte) (*PaymentStatus, error) {
	var answer struct {
		Status                        Status
		BlockNumber, TransactionIndex *hexutil.Uint64
		Reason                        string
		ExecutedHash                  common.Hash
		Voided                        []positionJSON
		FinalHeight                   hexutil.Uint64
		HasQuorum                     bool
	}
	if err := json.Unmarshal(result, &answer); err != nil {
		return nil, err
	}
	if answer.Status == "" {
		return nil, fmt.Errorf("the answer %.100q has no status", result)
	}
	status := &PaymentStatus{Status: answer.Status, Reason: answer.Reason, FinalHeight: uint64(answer.FinalHeight), HasQuorum: answer.HasQuorum}
	status.ExecutedHash = answer.ExecutedHash
	if answer.BlockNumber != nil && answer.TransactionIndex != nil {
		status.Position = positionJSON{*answer.BlockNumber, *answer.TransactionIndex}.convert()
	}
	for _, voided := range answer.Voided {
		status.Voided = append(status.Voided, voided.convert())
	}
	return status, nil
}

func (s *PaymentStatus) isPermanent() bool {
	return s.Status == StatusFinal || s.Status == StatusRejected
}

// MergeStatus returns the better informed of two nodes' answers about one payment. Either may be nil.
// The first of these criteria that differs decides, and next wins a tie: the status is final; it is
// rejected; it is not unknown; the FinalHeight is greater; the node has a quorum.
func MergeStatus(known, next *PaymentStatus) *PaymentStatus {
	if known == nil || next == nil {
		return cmp.Or(known, next)
	}
	order := cmp.Or(cmp.Compare(getStatusRank(known.Status), getStatusRank(next.Status)), cmp.Compare(known.FinalHeight, next.FinalHeight))
	if order > 0 || order == 0 && known.HasQuorum && !next.HasQuorum {
		return known
	}
	return next
}

// getStatusRank is equal for the statuses between which a payment can move in both directions.
func getStatusRank(status Status) int {
	switch status {
	case StatusFinal:
		return 3
	case StatusRejected:
		return 2
	case StatusUnknown:
		return 0
	default:
		return 1
	}
}

// GetPaymentStatus returns the current status of the payment with that hash. If the gateway has no
// quorum, its answer is merged with those of the others. A status that this Client has returned as
// final stays final, or fails with ErrChainReplaced. A pruned payment fails with ErrPaymentPruned, or
// with ErrOutcomeUnknown if the nodes cannot tell whether it was executed.
func (c *Client) GetPaymentStatus(ctx context.Context, hash common.Hash) (*PaymentStatus, error) {
	var status *PaymentStatus
	isCurrent := false
	err := c.retry(ctx, statusMethod, func(attemptContext context.Context, current *gateway) (err error) {
		if status, err = current.fetchStatus(attemptContext, hash); err != nil {
			return err
		}
		if !status.isPermanent() && !status.HasQuorum {
			status = MergeStatus(status, c.sampleStatuses(attemptContext, hash, 1, func(merged *PaymentStatus) bool { return merged.HasQuorum }))
		}
		if err := c.checkWitness(ctx, attemptContext, current); err != nil && status.Status != StatusFinal && c.outcomes.mayHaveEvicted(hash) {
			return quoteError(err)
		}
		// With a quorum, such an answer comes from a frozen gateway or from a restored chain.
		if status.HasQuorum && c.outcomes.mayContradict(hash, status) {
			if currentStatus, err := c.fetchCurrentStatus(ctx, hash); err == nil {
				status, isCurrent = currentStatus, true
				return nil
			} else if ctx.Err() != nil || errors.Is(err, ErrChainReplaced) {
				return err
			}
		}
		return c.outcomes.checkHeight(status)
	})
	if getCode(err) == CodeExpired {
		if known, isCached := c.outcomes.get(hash); isCached {
			return &known, nil
		}
		return nil, convertPrunedStatus(hash, err)
	}
	if err != nil {
		return nil, err
	}
	return c.outcomes.merge(hash, status, isCurrent)
}

// checkWitness finds out whether a restore has removed final payments, unless it did so recently. It returns an error if it cannot tell.
func (c *Client) checkWitness(ctx, attemptContext context.Context, current *gateway) error {
	witness, isDue := c.outcomes.getDueWitness()
	if !isDue {
		return nil
	}
	isHeld := func(status *PaymentStatus) bool {
		return status.Status == StatusFinal && status.Position == witness.position
	}
	status, err := current.fetchStatus(attemptContext, witness.hash)
	if err == nil && !isHeld(status) {
		if !status.HasQuorum {
			return errors.New("the gateway has no quorum, and lacks a final payment")
		}
		status, err = c.fetchCurrentStatus(ctx, witness.hash)
	}
	isPruned := getCode(err) == CodeExpired || errors.Is(err, ErrPaymentPruned) || errors.Is(err, ErrOutcomeUnknown)
	if err != nil && !isPruned {
		return err
	}
	c.outcomes.recordWitnessCheck(witness, isPruned || isHeld(status))
	return nil
}

// fetchCurrentStatus returns the status on the chain that is advancing. It fails if no gateway shows one in time.
func (c *Client) fetchCurrentStatus(ctx context.Context, hash common.Hash) (*PaymentStatus, error) {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return nil, err
	}
	// The time suffices to leave one frozen gateway.
	ctx, cancel := context.WithTimeout(ctx, 2*getLagTimeout(genesis.Interval())+c.options.AttemptTimeout)
	defer cancel()
	view, err := c.WaitForFinalView(ctx)
	if err != nil {
		return nil, err
	}
	c.outcomes.limitEvictedHeight(view.BlockNumber())
	return view.getPaymentStatus(ctx, hash)
}

// convertPrunedStatus turns a node's CodeExpired into ErrPaymentPruned or ErrOutcomeUnknown.
func convertPrunedStatus(hash common.Hash, pruned error) error {
	if _, err := resolvePruned(hash, pruned); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s: %s", ErrPaymentPruned, hash, pruned.Error())
}

func (g *gateway) fetchStatus(ctx context.Context, hash common.Hash) (*PaymentStatus, error) {
	var result json.RawMessage
	if err := g.rpc.CallContext(withOptionalToken(ctx), &result, statusMethod, hash); err != nil {
		return nil, convertError(err)
	}
	return ParsePaymentStatus(result)
}

// sampleStatuses asks each URL requestCount times, since it may be a load balancer. It returns the merged answers
// once they are permanent or isSufficient, or else all that arrive in time, or nil.
func (c *Client) sampleStatuses(ctx context.Context, hash common.Hash, requestCount int, isSufficient func(merged *PaymentStatus) bool) (merged *PaymentStatus) {
	ctx, cancel := context.WithTimeout(ctx, quorumSearchTimeout)
	defer cancel()
	targets := slices.Repeat(slices.DeleteFunc(slices.Clone(c.gateways), (*gateway).isPenalized), requestCount)
	answers := make(chan *PaymentStatus, len(targets))
	for _, target := range targets {
		go func() {
			status, _ := target.fetchStatus(ctx, hash) // A gateway that fails adds nothing.
			answers <- status
		}()
	}
	for range targets {
		if merged = MergeStatus(merged, <-answers); merged != nil && (merged.isPermanent() || isSufficient(merged)) {
			break
		}
	}
	return merged
}

// WaitForFinal waits until an accepted payment is final. It fails with ErrRejected if it never will be.
// For an envelope that has executed with another hash, it returns the status of that one, with ExecutedHash.
func (c *Client) WaitForFinal(ctx context.Context, hash common.Hash) (*PaymentStatus, error) {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return nil, err
	}
	for poller := c.newProgressPoller(genesis.Interval()); ; {
		status, err := c.GetPaymentStatus(ctx, hash)
		switch {
		case err != nil || status.Status == StatusFinal:
			return status, err
		case status.ExecutedHash != common.Hash{} && status.ExecutedHash != hash:
			final, err := c.WaitForFinal(ctx, status.ExecutedHash)
			if final != nil {
				final.ExecutedHash = status.ExecutedHash
			}
			return final, err
		case status.Status == StatusRejected:
			return status, fmt.Errorf("%w: %s", ErrRejected, status.Reason)
		case poller.wait(ctx, status.FinalHeight) != nil:
			return status, fmt.Errorf("payment %s is %s, not final: %w", hash, status.Status, context.Cause(ctx))
		}
	}
}
