package bench

import (
	"encoding/hex"
	"math"
	"runtime"
	"sync/atomic"
	"syscall"

	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	walletPath = "/wallet"
	// maxNodeSessionCount bounds the payments in progress at one node. A further one waits while its latency runs.
	// It is below one client's share of a node with 20,000 open files.
	maxNodeSessionCount = 3072
	// The sessions of all nodes may use the limit of open files divided by sessionFileDivisor.
	sessionFileDivisor = 2
	// One thread makes about 12,000 payments' calls a second. Half of that leaves room for bursts and for TLS.
	paymentsPerThread    = 6250
	minWalletThreadCount = 8
)

// walletDriver makes the calls of --wallet-calls. For each payment these are the two of viem's sendTransactionSync,
// eth_fillTransaction and eth_sendRawTransactionSync, and then zanzibar_getPaymentProof. A resend repeats the fill
// only until that has an answer.
type walletDriver struct {
	*run
	// tokens is indexed by account. It is nil if the run has no token.
	tokens []string
	// calls is indexed by payment. It needs no lock, because a payment has one session at a time, and a session no
	// longer uses the element once it has reported an attempt that is repeated.
	calls    []checker.WalletCalls
	verifier *proof.Verifier
	// The signatures of a proof are verified if the index of its payment is a multiple of verificationStride.
	verificationStride uint32

	firstRefusal, firstWrongAnswer atomic.Pointer[string]
}

func newWalletDriver(r *run, tokens []string) (*walletDriver, error) {
	verifier, err := proof.NewVerifier(r.history.Genesis)
	if err != nil {
		return nil, err
	}
	d := &walletDriver{run: r, tokens: tokens, verifier: verifier}
	d.calls = make([]checker.WalletCalls, len(r.plan.payments))
	for index := range d.calls {
		d.calls[index].Payment = uint32(index)
	}
	d.verificationStride = uint32(min(math.Ceil(r.workload.Rate/r.workload.ProofRate), math.MaxUint32))
	return d, nil
}

// limitThreads lowers GOMAXPROCS for a run with wallet calls. With a thread for every core, each response would wake
// one, and the generator would take a quarter more CPU time from a cluster on its machine.
func (r *run) limitThreads() (restore func()) {
	if r.wallets == nil || !r.options.OwnsProcess {
		return func() {}
	}
	neededCount := int((r.workload.Rate + r.workload.ReadRate) / paymentsPerThread)
	previousCount := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minWalletThreadCount, neededCount)))
	return func() { runtime.GOMAXPROCS(previousCount) }
}

// openConnections returns one connection for each node that gets payments.
func (d *walletDriver) openConnections() ([]pipeline.Connection, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return nil, err
	}
	// Half of the sessions are divided by load, because the busiest sender doubles that of its node.
	// The other half are divided equally, for the payments that fail over.
	halfCount := float64(fileLimit.Cur / sessionFileDivisor / 2)
	loadShares := make([]float64, len(d.sendNodes))
	for index := range d.plan.transfers {
		loadShares[d.plan.transfers[index].endpoint] += 1 / float64(len(d.plan.transfers))
	}
	var connections []pipeline.Connection
	for endpoint, node := range d.sendNodes {
		sessionCount := max(1, min(maxNodeSessionCount, halfCount*(loadShares[endpoint]+1/float64(len(d.sendNodes)))))
		connection, err := pipeline.NewSessions(pipeline.SessionOptions{
			URL: d.cluster.Nodes[node].RPCURL + walletPath, Handler: d,
			Timeout: d.workload.ConfirmationWait + answerSlack, MaxSessionCount: int(sessionCount),
			OpenSessionCount: int(d.workload.Rate * loadShares[endpoint] * openPoolDuration.Seconds()),
		})
		if err != nil {
			return nil, err
		}
		connections = append(connections, connection)
	}
	return connections, nil
}

// RunSession implements pipeline.SessionHandler.
func (d *walletDriver) RunSession(index uint32, session *pipeline.Session) {
	calls := &d.calls[index]
	if d.tokens != nil {
		session.SetToken(d.tokens[d.plan.transfers[index].sender])
	}
	var filled filledTransaction
	if !calls.IsFilled() {
		filled = d.fillPayment(index, session)
		if !calls.IsFilled() {
			d.generator.recordRefusedFill(index, calls.FillSendDelay)
			return
		}
		if calls.WasFillRefused {
			d.generator.recordFirstSend(index)
		}
	}
	d.generator.RecordSends([]uint32{index})
	response := session.Call(func(buffer []byte) []byte { return d.generator.AppendCall(buffer, index) })
	parsed := d.generator.parseAnswer(index, response)
	if parsed.outcome.IsConfirmed() && filled.isRight && !filled.coversPrice(response) {
		calls.Fill = d.noteAnswer(checker.WalletWrong, response)
	}
	d.generator.recordAnswers(parsed)
	if parsed.outcome.IsConfirmed() {
		d.fetchProof(index, session)
	}
}

// CancelSession implements pipeline.SessionHandler. An earlier attempt may have sent the payment.
func (d *walletDriver) CancelSession(index uint32) { d.generator.HandleFailure(index, true) }

func (d *walletDriver) getDelay(index uint32) checker.Microseconds {
	return checker.ToMicroseconds(d.getTime() - d.plan.payments[index].ScheduledAt)
}

func (d *walletDriver) fillPayment(index uint32, session *pipeline.Session) filledTransaction {
	calls, transfer := &d.calls[index], &d.plan.transfers[index]
	request := fillRequest{
		chainID: d.history.Genesis.ChainID, from: d.addresses[transfer.sender], to: d.addresses[transfer.receiver],
		value: uint64(transfer.value), memo: buildMemo(&d.plan.payments[index], transfer),
	}
	calls.FillSendDelay = d.getDelay(index)
	response := session.Call(request.appendCall)
	calls.FillLatency = d.getDelay(index)
	filled, answer := request.parseResponse(response)
	calls.Fill = d.noteAnswer(answer, response)
	calls.Nonce = filled.nonce
	if answer == checker.WalletRefused {
		calls.WasFillRefused = true
	}
	return filled
}

func (d *walletDriver) fetchProof(index uint32, session *pipeline.Session) {
	calls, hash := &d.calls[index], d.plan.payments[index].Hash
	response := session.Call(func(buffer []byte) []byte {
		buffer = append(buffer, `"method":"zanzibar_getPaymentProof","params":["0x`...)
		return append(hex.AppendEncode(buffer, hash[:]), `"]`...)
	})
	calls.ProofLatency = d.getDelay(index)
	var answer checker.WalletAnswer
	calls.ProofSlot, answer = parseProofResponse(response, hash)
	if answer == checker.WalletAnswered && index%d.verificationStride == 0 {
		answer = verifyProofResponse(d.verifier, response)
	}
	calls.Proof = d.noteAnswer(answer, response)
	if answer == checker.WalletRefused {
		d.generator.recordRefusedProof(index)
	}
}

// noteAnswer keeps the first refusal and the first wrong answer for the log, and returns answer.
func (d *walletDriver) noteAnswer(answer checker.WalletAnswer, response *fastjson.Value) checker.WalletAnswer {
	first := &d.firstRefusal
	if answer == checker.WalletWrong {
		first = &d.firstWrongAnswer
	} else if answer != checker.WalletRefused {
		return answer
	}
	if response != nil && first.Load() == nil {
		first.Store(new(response.String()))
	}
	return answer
}

// collectCalls adds the calls of the payments in the history to it. All sessions must have ended.
func (d *walletDriver) collectCalls() {
	d.history.WalletCalls = d.calls[:len(d.history.Payments)]
	if response := d.firstRefusal.Load(); response != nil {
		d.logf("the first refused fill or proof: %s", *response)
	}
	if response := d.firstWrongAnswer.Load(); response != nil {
		d.logf("the first wrong fill or proof: %s", *response)
	}
}
