package bench

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
)

const (
	// The flood starts when the first payment of the plan, which it copies, has had its answer.
	floodStart = time.Second
	// floodWindowCount calls of each connection are open at a time.
	floodWindowCount = 256
	// floodPaymentCount is the number of distinct unfunded payments.
	floodPaymentCount = 4096
)

// flood sends useless payments to the first node that gets payments, as fast as it answers. They are in no history.
type flood struct {
	// unfunded is empty without Workload.UnfundedFloodCount.
	unfunded    [][]byte
	answerCount atomic.Uint64
}

// signUnfunded signs payments of new keys.
func (f *flood) signUnfunded(terms *feeTerms) error {
	for range floodPaymentCount {
		key, err := crypto.GenerateKey()
		if err != nil {
			return err
		}
		signed, err := terms.signTransfer(key, 0, crypto.PubkeyToAddress(key.PublicKey), big.NewInt(1), nil)
		if err != nil {
			return fmt.Errorf("sign a payment of the flood: %w", err)
		}
		f.unfunded = append(f.unfunded, signed)
	}
	return nil
}

// sendFlood runs until loadContext ends.
func (r *run) sendFlood(loadContext context.Context) {
	connectionCount := r.workload.CopyFloodCount + r.workload.UnfundedFloodCount
	if connectionCount == 0 || len(r.plan.payments) == 0 {
		return
	}
	if ctxtime.Sleep(loadContext, r.plan.payments[0].ScheduledAt+floodStart-r.getTime()) != nil {
		return
	}
	var senders sync.WaitGroup
	for index := range connectionCount {
		sender := &floodSender{flood: &r.flood, payments: r.flood.unfunded}
		sender.answered = make(chan uint32, floodWindowCount)
		if index < r.workload.CopyFloodCount {
			sender.payments = [][]byte{r.plan.getSigned(0)}
		}
		senders.Go(func() {
			sender.send(loadContext, pipeline.NewWebSocket(pipeline.Options{
				URL: r.cluster.Nodes[r.sendNodes[0]].WebSocketURL, Token: r.token, Handler: sender, BatchSize: 1,
				Timeout: r.workload.ConfirmationWait + answerSlack,
			}))
		})
	}
	senders.Wait()
	r.logf("the flood got %d answers", r.flood.answerCount.Load())
}

// floodSender is the pipeline.Handler of one connection. A call's ID is reused after its answer.
type floodSender struct {
	*flood
	payments [][]byte
	// answered has room for all IDs.
	answered  chan uint32
	sentCount atomic.Uint64
	hasFailed atomic.Bool
}

func (s *floodSender) send(ctx context.Context, connection pipeline.Connection) {
	defer connection.Close()
	for id := range uint32(floodWindowCount) {
		s.answered <- id
	}
	for ids := []uint32(nil); ; ids = ids[:0] {
		select {
		case <-ctx.Done():
			return
		case id := <-s.answered:
			ids = append(ids, id)
		}
		if s.hasFailed.Swap(false) && ctxtime.Sleep(ctx, pipeline.ReconnectDelay) != nil {
			return
		}
		for len(s.answered) > 0 {
			ids = append(ids, <-s.answered)
		}
		connection.Send(ids)
	}
}

// RecordSends implements pipeline.Handler.
func (*floodSender) RecordSends([]uint32) {}

// AppendCall implements pipeline.Handler.
func (s *floodSender) AppendCall(buffer []byte, _ uint32) []byte {
	payment := s.payments[s.sentCount.Add(1)%uint64(len(s.payments))]
	buffer = append(buffer, `"method":"eth_sendRawTransactionSync","params":["0x`...)
	return append(hex.AppendEncode(buffer, payment), `"]`...)
}

// HandleResponses implements pipeline.Handler.
func (s *floodSender) HandleResponses(responses iter.Seq2[uint32, pipeline.Response]) {
	for id := range responses {
		s.answerCount.Add(1)
		s.answered <- id
	}
}

// HandleFailure implements pipeline.Handler.
func (s *floodSender) HandleFailure(id uint32, _ bool) {
	s.hasFailed.Store(true)
	s.answered <- id
}
