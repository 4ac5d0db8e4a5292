package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	headerMethod = "eth_getHeaderByNumber"
	finalizedTag = "finalized"
	// readLimitRefillTime is how long a client's read limit takes to reach its burst.
	readLimitRefillTime = time.Second
)

// FinalView ties a series of calls to one final block. Behind a load balancer each call may reach another gateway,
// and one of them may be frozen, cut off, or still on the chain from before a restore. It is safe for concurrent use.
type FinalView struct {
	client   *Client
	interval time.Duration
	block    blockHeader
	// isSigner is set if the calls concern payments of the caller's own, for which a match in the pruned index is enough.
	isSigner bool
	// hasCondition is set unless the nodes are of an earlier release, which refuses the parameter that names the block.
	hasCondition bool
	// limitTurn queues the calls that have met the read limit, so that they are repeated one by one, and none starves.
	limitTurn chan struct{}
}

type blockHeader struct {
	Number, Timestamp hexutil.Uint64
	Hash              common.Hash
}

// isNewerThan compares the timestamps first, because a restore lowers the height.
func (h *blockHeader) isNewerThan(other *blockHeader) bool {
	return cmp.Or(cmp.Compare(h.Timestamp, other.Timestamp), cmp.Compare(h.Number, other.Number)) > 0
}

// replaces reports whether the final block h proves that a restore has removed the final block other.
// Within one chain, timestamps never decrease.
func (h *blockHeader) replaces(other *blockHeader) bool {
	return h != nil && h.Number <= other.Number && h.Timestamp > other.Timestamp
}

// WaitForFinalView returns a view of a block that becomes final during the call, which takes about one block interval.
// Only such progress tells a current gateway from a frozen one. While no block becomes final, it waits until ctx ends.
func (c *Client) WaitForFinalView(ctx context.Context) (*FinalView, error) {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return nil, err
	}
	view, poller := &FinalView{client: c, interval: genesis.Interval(), limitTurn: make(chan struct{}, 1)}, c.newProgressPoller(genesis.Interval())
	// The first answers from a URL only raise the baseline: they may come from gateways that froze at different heights.
	firstAnswerTimes := map[*gateway]time.Time{}
	for {
		var header blockHeader
		var source *gateway
		if err := c.retry(ctx, headerMethod, func(ctx context.Context, current *gateway) error {
			source = current
			return convertError(current.rpc.CallContext(ctx, &header, headerMethod, finalizedTag))
		}); err != nil {
			return nil, quoteError(err)
		}
		firstAnswerTime, hasAnswered := firstAnswerTimes[source]
		if !hasAnswered {
			firstAnswerTimes[source] = time.Now()
		}
		if header.isNewerThan(&view.block) {
			if view.block = header; hasAnswered && time.Since(firstAnswerTime) >= view.interval/2 {
				return view.probeCondition(ctx)
			}
		}
		if err := poller.wait(ctx, uint64(view.block.Number)); err != nil {
			return nil, view.describeStall(err)
		}
	}
}

// probeCondition sets hasCondition, and returns v.
func (v *FinalView) probeCondition(ctx context.Context) (*FinalView, error) {
	v.hasCondition = true
	if err := v.Call(ctx, new(*blockHeader), headerMethod, v.block.Number); getCode(err) == codeInvalidParams {
		v.hasCondition = false
	} else if err != nil && getCode(err) != CodeExpired {
		return nil, quoteError(err)
	}
	return v, nil
}

// BlockNumber returns the height of the view's block.
func (v *FinalView) BlockNumber() uint64 { return uint64(v.block.Number) }

// BlockHash returns the hash of the view's block.
func (v *FinalView) BlockHash() common.Hash { return v.block.Hash }

// Call is Client.Call, but takes only the answer of a gateway that holds the view's block. It fails with
// ErrChainReplaced if a restore has removed that block.
func (v *FinalView) Call(ctx context.Context, result any, method string, params ...any) error {
	return v.callAndDecode(ctx, func(answer []byte) error { return json.Unmarshal(answer, result) }, method, params...)
}

// callAndDecode also retries after an error of decode.
func (v *FinalView) callAndDecode(ctx context.Context, decode func(answer []byte) error, method string, params ...any) error {
	if v.hasCondition {
		params = append(slices.Clip(params), map[string]any{chainview.BlockConditionKey: chainview.BlockCondition(v.block)})
	}
	mayBeReplaced, hasTurn := false, false
	releaseTurn := func() {
		if hasTurn {
			<-v.limitTurn
		}
		hasTurn = false
	}
	defer releaseTurn()
	return v.client.retry(ctx, method, func(attemptContext context.Context, current *gateway) error {
		answer, err := v.attemptCall(attemptContext, current, mayBeReplaced, method, params)
		if mayBeReplaced = !isReadLimitError(err); mayBeReplaced {
			releaseTurn()
		} else if !hasTurn {
			select {
			case v.limitTurn <- struct{}{}:
				hasTurn = true
			case <-ctx.Done():
			}
		} else if !v.hasCondition {
			// The call and its header need two tokens at once, and each earlier attempt would take the first.
			_ = ctxtime.Sleep(ctx, readLimitRefillTime) // retry sees the end of ctx.
		}
		if err != nil {
			return err
		}
		return decode(answer)
	})
}

// attemptCall sends the call in one batch with the headers that it needs. If mayBeReplaced is set, they include those that would show a restore.
func (v *FinalView) attemptCall(ctx context.Context, current *gateway, mayBeReplaced bool, method string, params []any) (answer json.RawMessage, _ error) {
	var held, newest *blockHeader
	call := &batchCall{method: method, params: params, result: &answer}
	heldCall := &batchCall{method: headerMethod, params: []any{v.block.Number}, result: &held}
	calls := []*batchCall{call}
	if mayBeReplaced || !v.hasCondition {
		calls = append(calls, heldCall)
	}
	if mayBeReplaced {
		calls = append(calls, &batchCall{method: headerMethod, params: []any{finalizedTag}, result: &newest})
	}
	// With a fixed order, a round-robin balancer that splits batches could pass the call to the same node every time.
	rand.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	current.callBatch(ctx, calls)
	switch {
	case held.replaces(&v.block) || newest.replaces(&v.block):
		return nil, fmt.Errorf("%w: the chain no longer holds block %d with hash %s", ErrChainReplaced, v.block.Number, v.block.Hash)
	case v.hasCondition:
		// The node that answered the call has checked the block.
	case getCode(heldCall.err) == CodeExpired:
		// A node that has pruned the block is well past it. That error must not pass for one about the call.
	case heldCall.err != nil:
		return nil, heldCall.err
	case held == nil || held.Hash != v.block.Hash:
		return nil, fmt.Errorf("the gateway lacks the final block %d with hash %s", v.block.Number, v.block.Hash)
	}
	if v.isSigner {
		return answer, extractPrunedMatch(call.err)
	}
	return answer, call.err
}

// waitForNext returns a view of a later block of the same chain.
func (v *FinalView) waitForNext(ctx context.Context) (*FinalView, error) {
	next, poller := *v, v.client.newProgressPoller(v.interval)
	for {
		if err := v.Call(ctx, &next.block, headerMethod, finalizedTag); err != nil {
			return nil, quoteError(err)
		}
		if next.block.Number > v.block.Number && next.block.isNewerThan(&v.block) {
			return &next, nil
		}
		if err := poller.wait(ctx, v.BlockNumber()); err != nil {
			return nil, v.describeStall(err)
		}
	}
}

func (v *FinalView) describeStall(cause error) error {
	return fmt.Errorf("%w; no gateway has shown a final block after block %d", cause, v.block.Number)
}

// accountView is a FinalView with the next nonce of one sequence of an account after the view's block.
type accountView struct {
	*FinalView
	address  common.Address
	nonceKey *big.Int
	nonce    uint64
}

// readSequence moves to a later block if the nodes no longer hold the state of the view's block.
func (v *FinalView) readSequence(ctx context.Context, address common.Address, nonceKey *big.Int) (*accountView, error) {
	for view := v; ; {
		readContext, cancel := context.WithTimeout(ctx, 2*v.client.options.AttemptTimeout)
		nonce, readError := readKeyedNonce(readContext, view.Call, address, nonceKey, view.block.Hash)
		if cancel(); readError == nil {
			signerView := *view
			signerView.isSigner = true
			return &accountView{FinalView: &signerView, address: address, nonceKey: nonceKey, nonce: nonce}, nil
		}
		if errors.Is(readError, ErrUnauthorized) || errors.Is(readError, ErrPaymentTypesInactive) {
			return nil, readError
		}
		var err error
		if view, err = view.waitForNext(ctx); err != nil {
			return nil, fmt.Errorf("%w; the read of the final nonce failed with: %s", err, readError.Error())
		}
	}
}

// waitForAccountView is WaitForFinalView followed by readSequence for the account's own nonce.
func (c *Client) waitForAccountView(ctx context.Context, address common.Address) (*accountView, error) {
	view, err := c.WaitForFinalView(ctx)
	if err != nil {
		return nil, err
	}
	return view.readSequence(ctx, address, new(big.Int))
}

// waitForNextAccountView returns the account after a later block.
func (v *accountView) waitForNextAccountView(ctx context.Context) (*accountView, error) {
	next, err := v.waitForNext(ctx)
	if err != nil {
		return nil, err
	}
	return next.readSequence(ctx, v.address, v.nonceKey)
}

// getPaymentStatus returns a status that is permanent, or that covers all blocks up to the view's. It bypasses the
// Client's cache, which may be from before a restore. Its errors for a pruned payment are those of GetPaymentStatus.
func (v *FinalView) getPaymentStatus(ctx context.Context, hash common.Hash) (status *PaymentStatus, _ error) {
	err := v.callAndDecode(ctx, func(answer []byte) (err error) {
		if status, err = ParsePaymentStatus(answer); err != nil {
			return err
		} else if !status.isPermanent() && status.FinalHeight < v.BlockNumber() {
			return fmt.Errorf("the node's final height is %d, but block %d is final", status.FinalHeight, v.block.Number)
		}
		return v.checkFinalTimestamp(answer)
	}, statusMethod, hash)
	if getCode(err) == CodeExpired {
		return nil, convertPrunedStatus(hash, err)
	}
	return status, err
}

// checkFinalTimestamp refuses the status answer of a node whose newest final block is older than the view's. A chain
// from before a restore may be higher, and a balancer that splits batches passes the request for the header to another node.
func (v *FinalView) checkFinalTimestamp(answer []byte) error {
	// A node of an earlier release omits the field.
	fields := struct{ FinalTimestamp hexutil.Uint64 }{v.block.Timestamp}
	err := json.Unmarshal(answer, &fields)
	if err == nil && fields.FinalTimestamp < v.block.Timestamp {
		err = fmt.Errorf("the node's newest final block has the timestamp %d, but block %d has %d", fields.FinalTimestamp, v.block.Number, v.block.Timestamp)
	}
	return err
}

// finalOutcome says what has become of a signed payment. The zero value means that it can still be executed.
type finalOutcome struct {
	isFinal bool
	// position is zero unless isFinal is set and the block is retained.
	position Position
	// isDead means that the payment is rejected, or that a final block has given its nonce to another payment.
	// Nothing else cancels signed bytes: any other refusal is a verdict on one call.
	isDead bool
	// undecidable wraps ErrOutcomeUnknown if the nonce is used, and pruning hides by which payment.
	undecidable error
}

// getOutcome takes a payment that was signed by the view's account.
func (v *accountView) getOutcome(ctx context.Context, transaction signedPayment) (outcome finalOutcome, _ error) {
	isNonceUsed := transaction.Nonce() < v.nonce
	switch status, err := v.getPaymentStatus(ctx, transaction.Hash()); {
	case errors.Is(err, ErrPaymentPruned):
		outcome.isFinal = true
	case errors.Is(err, ErrOutcomeUnknown):
		if isNonceUsed {
			outcome.undecidable = err
		}
	case err != nil:
		return outcome, quoteError(err)
	case status.Status == StatusFinal:
		outcome.isFinal, outcome.position = true, status.Position
	default:
		outcome.isDead = status.Status == StatusRejected || status.Status == StatusUnknown && status.HasQuorum && isNonceUsed
	}
	return outcome, nil
}
