package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// unavailableMatchError is the error of the history if one producer's pruned index matches, and another producer is down.
type unavailableMatchError struct{ match error }

func (unavailableMatchError) Error() string        { return "no producer gave the history" }
func (unavailableMatchError) Unwrap() error        { return chainview.ErrUnavailable }
func (e unavailableMatchError) As(target any) bool { return errors.As(e.match, target) }

func TestResendOfAPrunedPaymentGetsItsMatchWhileAProducerIsDown(t *testing.T) {
	r := newResubmission(t, 1, 1)
	r.lookupError = unavailableMatchError{new(chainview.PrunedMatchError)}
	r.advance(100 * time.Millisecond)
	_, pruned := r.newBatch(0, 0)
	r.Submit(r.now, &chainview.Submission{Payment: pruned, Timeout: time.Second})
	r.advance(10 * time.Millisecond)
	refusal := wire.Refusal{Hash: pruned.Hash, Code: wire.RefusalNonceTooLow, At: r.block.SealEntry().Position()}
	r.HandleMessage(r.now, getClientAddress(wire.Producer(0)), &wire.Refusals{Refusals: []wire.Refusal{refusal}})
	r.advance(500 * time.Millisecond)
	completions := r.TakeCompletions()
	require.Len(t, completions, 1)
	require.ErrorIs(t, completions[0].Error, chainview.ErrPaymentPruned)
}
