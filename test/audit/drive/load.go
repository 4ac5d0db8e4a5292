package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	zipfExponent = 1.05
	// senderZipfOffset gives the busiest sender of a worker about 1% of its payments. Receivers have no offset.
	senderZipfOffset = 16
	maxWalletDraws   = 32
	maxWalletCalls   = 16
	maxSendAttempts  = 4
	retryDelay       = 400 * time.Millisecond
	maxGeneratorLag  = time.Second

	syncShare      = 0.8
	twinShare      = 0.005 // A second payment with the same nonce goes to another node.
	duplicateShare = 0.005 // The same bytes go to two nodes at once.
	repeatShare    = 0.005 // The same bytes are sent again after finality.
	unfundedShare  = 0.001

	// Each poisonInterval, one worker sends a burst that exceeds the brokers' message limit.
	poisonInterval     = 47 * time.Second
	poisonPaymentCount = 64
	poisonMemoBytes    = 120 << 10
)

type wallet struct {
	nextNonce uint32
	callCount uint16
	// connectionIndex is kept while calls are in flight, so that pipelined nonces arrive in order.
	connectionIndex uint16
	isNonceUnknown  bool
}

type payment struct {
	call         record.Call // The fields that all of its calls share.
	parameters   string
	wallet       *wallet // Nil for an unfunded sender, and for the repeat of a final payment.
	attemptCount int
	isContested  bool // It has a twin or a duplicate.
	isRepeated   bool

	// The other fields are for an intent.
	intent   *record.Intent
	isRepeat bool
	// anonymousConnections replaces the shard's connections, unless it is nil.
	anonymousConnections []*connection
	onFinish             func(record.Outcome)
}

// worker sends Poisson arrivals from wallets that no other worker uses.
//
// A payment that is not accepted is either sent again or dropped. Dropped ones show that a refusal is true. An accepted
// payment is never sent again before it is final, so the client cannot help the cluster to keep promise 4.
// A wallet whose next nonce is uncertain is not used until its calls have ended and its pending nonce was read.
type worker struct {
	shard       *shard
	firstWallet uint32
	lastID      record.PaymentID
	random      *rand.Rand // Used by the generator only.
	senders     *rand.Zipf
	receivers   *rand.Zipf

	mutex   sync.Mutex
	wallets []wallet
	// openPayments has the payments that are in flight, or accepted with no known outcome.
	openPayments map[record.PaymentID]*openPayment
}

func newWorker(s *shard, index, count int) *worker {
	walletCount := s.plan.WalletCount / s.plan.ShardCount / count
	number := s.options.Shard*maxWorkerCount + index
	random := rand.New(rand.NewPCG(s.plan.Seed, uint64(number)))
	return &worker{
		shard:        s,
		firstWallet:  uint32(s.options.Shard*(s.plan.WalletCount/s.plan.ShardCount) + index*walletCount),
		lastID:       record.PaymentID(number) << 32,
		random:       random,
		senders:      rand.NewZipf(random, zipfExponent, senderZipfOffset, uint64(walletCount-1)),
		receivers:    rand.NewZipf(random, zipfExponent, 1, uint64(s.plan.WalletCount-1)),
		wallets:      make([]wallet, walletCount),
		openPayments: map[record.PaymentID]*openPayment{},
	}
}

func (w *worker) generateLoad(ctx context.Context, rate float64, sendsPoison bool) {
	plan := w.shard.plan
	nextPoisonAt := plan.StartAt + int64(poisonInterval)
	for at := plan.StartAt; ctx.Err() == nil; {
		at += int64(w.random.ExpFloat64() / rate * float64(time.Second))
		if at >= plan.StartAt+int64(plan.Duration) {
			return
		}
		if lead := time.Duration(at - record.Now()); lead > 0 {
			sleepFor(ctx, lead)
		} else if -lead > maxGeneratorLag {
			w.shard.skippedCount.Add(1)
			continue
		}
		w.startPayment(at, 0)
		if sendsPoison && at >= nextPoisonAt {
			nextPoisonAt += int64(poisonInterval)
			for range poisonPaymentCount {
				w.startPayment(at, poisonMemoBytes)
			}
		}
	}
}

func (w *worker) startPayment(scheduledAt int64, memoBytes int) {
	draw := w.random.Float64()
	connectionCount := len(w.shard.sendConnections)
	p := &payment{call: record.Call{ScheduledAt: scheduledAt, IsSync: w.random.Float64() < syncShare}}
	if draw < unfundedShare {
		p.call.Sender = uint32(w.shard.plan.WalletCount + len(w.shard.plan.IntentWallets) + w.random.IntN(1<<20))
		w.sendPayment(w.completePayment(p, 0), w.random.IntN(connectionCount))
		return
	}
	hasTwin := draw < unfundedShare+twinShare
	p.isContested = draw < unfundedShare+twinShare+duplicateShare
	p.isRepeated = draw > 1-repeatShare
	connectionIndex, isReserved := w.reserveNonce(p)
	if !isReserved {
		w.shard.skippedCount.Add(1)
		return
	}
	w.completePayment(p, memoBytes)
	if !p.isContested {
		w.sendPayment(p, connectionIndex)
		return
	}
	second := *p
	if hasTwin {
		w.completePayment(&second, 0)
	} else {
		w.trackPayment(p, 2)
	}
	w.sendPayment(p, connectionIndex)
	w.sendPayment(&second, w.random.IntN(connectionCount))
}

// reserveNonce selects the sender and the nonce of p.
func (w *worker) reserveNonce(p *payment) (connectionIndex int, isReserved bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for drawCount := range maxWalletDraws {
		index := int(w.senders.Uint64())
		if drawCount > 0 {
			index = w.random.IntN(len(w.wallets))
		}
		sender := &w.wallets[index]
		if sender.isNonceUnknown || sender.callCount >= maxWalletCalls {
			continue
		}
		if sender.callCount == 0 {
			sender.connectionIndex = uint16(w.random.IntN(len(w.shard.sendConnections)))
		}
		p.wallet, p.call.Sender, p.call.Nonce = sender, w.firstWallet+uint32(index), sender.nextNonce
		sender.nextNonce++
		sender.callCount++
		if p.isContested {
			sender.callCount++
		}
		return int(sender.connectionIndex), true
	}
	return 0, false
}

// completePayment gives p an ID and a receiver, and signs it.
func (w *worker) completePayment(p *payment, memoBytes int) *payment {
	w.lastID++
	p.call.ID, p.call.Receiver = w.lastID, uint32(w.receivers.Uint64())
	raw := signPayment(w.shard.plan.Genesis, &p.call, memoBytes)
	p.call.Hash, p.parameters = crypto.Keccak256Hash(raw), `"`+hexutil.Encode(raw)+`"`
	w.trackPayment(p, 1)
	return p
}

// sendPayment uses the first connection from connectionIndex on that takes the call, as a load balancer does.
func (w *worker) sendPayment(p *payment, connectionIndex int) {
	method := "eth_sendRawTransaction"
	if p.call.IsSync {
		method = "eth_sendRawTransactionSync"
	}
	p.attemptCount++
	w.shard.activeCallCount.Add(1)
	connections := w.shard.sendConnections
	if p.anonymousConnections != nil {
		connections = p.anonymousConnections
	} else if record.UsesProvisionalPath(p.call.Sender) {
		connections = w.shard.provisionalConnections
	}
	for offset := range connections {
		c := connections[(connectionIndex+offset)%len(connections)]
		if c.startCall(method, p.parameters, func(answer reply) { w.handleReply(p, c.node, answer) }) {
			return
		}
	}
	if p.attemptCount == 1 {
		w.shard.skippedCount.Add(1)
	}
	w.finishPayment(p, record.OutcomeUnknown, 0)
	w.shard.activeCallCount.Add(-1)
}

func classifyReply(call *record.Call, answer reply) record.Outcome {
	switch {
	case answer.err == nil && !call.IsSync && common.HexToHash(answer.result.Str) == call.Hash:
		return record.OutcomeAccepted
	case answer.err == nil && record.ParseHash(answer.result, "transactionHash") == call.Hash:
		call.Position = record.ParsePosition(answer.result, "transactionIndex")
		call.BlockHashPrefix = record.GetHashPrefix(record.ParseHash(answer.result, "blockHash"))
		switch answer.result.Get("confirmation").Str {
		case "preconfirmed":
			return record.OutcomePreconfirmed
		case "final":
			return record.OutcomeFinal
		case "provisional":
			return record.OutcomeProvisional
		}
	case answer.err == nil:
	case answer.code == 0 || answer.code == -32002:
		return record.OutcomeUnknown
	case answer.code == 4:
		return record.OutcomeAccepted
	case answer.code == -32005:
		return record.OutcomeRefused
	case answer.code == 6, answer.code == -32000 && strings.HasPrefix(answer.err.Error(), "nonce too high"):
		return record.OutcomeNonceTooHigh
	case answer.code == -32000 && strings.HasPrefix(answer.err.Error(), "nonce too low"):
		return record.OutcomeNonceTooLow
	case answer.code == -32000 && strings.HasPrefix(answer.err.Error(), "insufficient funds"):
		return record.OutcomeUnfunded
	}
	return record.OutcomeUndocumented
}

func (w *worker) handleReply(p *payment, node int, answer reply) {
	call := p.call
	call.Node, call.SentAt, call.AnsweredAt = uint16(node), answer.sentAt, answer.answeredAt
	if p.intent == nil {
		call.Outcome = classifyReply(&call, answer)
	} else {
		call.Outcome = classifyIntentReply(&call, answer)
		w.shard.recordIntentAnswer(p, call, answer)
	}
	record.AppendRows(w.shard.writer, record.CallsFile, call)
	if call.Outcome == record.OutcomeUndocumented {
		w.shard.writer.AppendJSON(record.ProbesFile, newProbe(call, node, "send", answer))
	}
	isRetryable := call.Outcome == record.OutcomeUnknown || call.Outcome == record.OutcomeRefused && call.ID/3%2 == 0
	if isRetryable && p.attemptCount < maxSendAttempts && !p.isContested {
		time.AfterFunc(retryDelay*time.Duration(p.attemptCount), func() {
			w.sendPayment(p, rand.IntN(len(w.shard.sendConnections)))
			w.shard.activeCallCount.Add(-1)
		})
		return
	}
	if call.Outcome.IsAccepted() && (p.wallet != nil || p.intent != nil) {
		w.shard.sampleProbes(call, p.intent)
	}
	if call.Outcome.IsSequenced() && p.intent != nil && w.shard.accessProber != nil {
		w.shard.accessProber.sampleIntent(p.intent)
	}
	w.finishPayment(p, call.Outcome, answer.answeredAt)
	w.shard.activeCallCount.Add(-1)
}

func (w *worker) finishPayment(p *payment, outcome record.Outcome, answeredAt int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if p.isRepeat && outcome.IsSequenced() && outcome != record.OutcomeFinal && w.openPayments[p.call.ID] == nil {
		w.openPayments[p.call.ID] = &openPayment{payment: p, callCount: 1}
	}
	w.updateOpenPayment(p, outcome, answeredAt)
	if p.onFinish != nil {
		p.onFinish(outcome)
	}
	sender := p.wallet
	if sender == nil {
		return
	}
	sender.callCount--
	isOnlyRefusal := outcome == record.OutcomeRefused && p.attemptCount == 1 && !p.isContested
	if isOnlyRefusal && sender.nextNonce == p.call.Nonce+1 {
		sender.nextNonce--
	} else if !outcome.IsSequenced() {
		sender.isNonceUnknown = true
	}
	if sender.isNonceUnknown && sender.callCount == 0 {
		w.shard.nonceReads <- nonceRead{worker: w, sender: p.call.Sender}
	}
}

type nonceRead struct {
	worker *worker
	sender uint32
}

// readNonces returns wallets to use. A wallet is in the queue at most once, so a send to the queue never blocks.
func (s *shard) readNonces(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case read := <-s.nonceReads:
			answer := s.pickReadConnection().callMethod(record.MethodNonce, encodeNonceParameters(read.sender))
			nonce, err := hexutil.DecodeUint64(answer.result.Str)
			if err != nil {
				s.nonceReads <- read
				sleepFor(ctx, reconnectInterval)
				continue
			}
			read.worker.mutex.Lock()
			read.worker.wallets[read.sender-read.worker.firstWallet] = wallet{nextNonce: uint32(nonce)}
			read.worker.mutex.Unlock()
		}
	}
}

func encodeNonceParameters(sender uint32) string {
	return fmt.Sprintf(`"%s","pending"`, getWalletAddress(sender))
}
