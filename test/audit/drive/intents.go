package drive

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	sponsoredShare = 0.3
	// siblingShare of the sponsored intents are also sent with another fee payer.
	siblingShare = 0.3
	// shortValidityShare of the envelopes expire within 3 s, so that expiries race seals and voids.
	shortValidityShare = 0.25
	validAfterShare    = 0.03
	// lateRepeatShare of the intents are sent again after up to maxRepeatDelay, whatever their first answer was.
	lateRepeatShare = 0.1
	maxRepeatDelay  = 40 * time.Second
	maxSiblingDelay = 1500 * time.Millisecond
	// nonceKeyCount includes key 0, the account's nonce.
	nonceKeyCount = 3
)

// intentWorker sends the payment types of docs/payment-types.md, from wallets that the plain load does not use.
// They are few, and have small balances of the assets, so that their payments conflict.
type intentWorker struct {
	// worker tracks the open payments. It has no wallets.
	*worker
	// ctx ends with the load. No intent is sent afterwards.
	ctx         context.Context
	flows       sync.WaitGroup
	intentCount atomic.Uint64
	holdCount   atomic.Uint64
	// anonymousConnections has those of the paths / and /provisional without a token. It is nil on a public chain.
	anonymousConnections [][]*connection
	// busySequences has each sender and nonce key that a flow uses.
	busySequences sync.Map
}

// draft is an intent that is not signed yet.
type draft struct {
	record.Intent
	sender uint32
	// connectionIndex selects the node.
	connectionIndex int
}

func getTimestampAfter(minSeconds, maxSeconds int) uint64 {
	return uint64(time.Now().Unix()) + uint64(minSeconds+rand.IntN(maxSeconds-minSeconds+1))
}

// newDraft returns an envelope with an expiring nonce.
func (w *intentWorker) newDraft(sender uint32, operations ...record.Operation) draft {
	d := draft{sender: sender, connectionIndex: rand.IntN(len(w.shard.sendConnections)), Intent: record.Intent{
		ID: record.FirstIntentID + record.PaymentID(2*w.intentCount.Add(1)), Sender: getWalletAddress(sender),
		NonceKey: record.ExpiringNonceKey, Nonce: rand.Uint64N(1 << 48), Operations: operations,
		ValidBefore: getTimestampAfter(4, 40),
	}}
	if draw := rand.Float64(); draw < shortValidityShare {
		d.ValidBefore = getTimestampAfter(0, 3)
	} else if draw < shortValidityShare+validAfterShare {
		d.ValidAfter = getTimestampAfter(-1, 2)
	}
	return d
}

func (w *intentWorker) signDraft(d draft, feePayer uint32) *payment {
	intent := d.Intent
	intent.FeePayer = getWalletAddress(feePayer)
	p := &payment{call: record.Call{ID: d.ID, Sender: d.sender, Receiver: d.sender, Nonce: uint32(d.Nonce)}}
	var raw []byte
	if intent.IsPlain {
		p.call.Receiver = w.drawWallet()
		to := getWalletAddress(p.call.Receiver)
		transfer := record.Operation{Function: record.Transfer, To: to, Amount: uint64(d.ID)}
		intent.Operations, intent.Gas = []record.Operation{transfer}, transferGas
		raw = signPayment(w.shard.plan.Genesis, &p.call, 0)
	} else {
		raw = signEnvelope(w.shard.plan.Genesis, &intent, d.sender, feePayer)
	}
	intent.Hash, intent.SaltSeed = crypto.Keccak256Hash(raw), proof.ComputeSaltSeed(raw)
	p.call.ID, p.call.Hash, p.parameters, p.intent = intent.ID, intent.Hash, `"`+hexutil.Encode(raw)+`"`, &intent
	return p
}

// startIntent sends d, perhaps under two hashes, and returns the channel of the first hash's last outcome.
func (w *intentWorker) startIntent(d draft) <-chan record.Outcome {
	feePayer := d.sender
	if !d.IsPlain && (d.sender == authorityWallet || d.sender >= firstPasskeyWallet || rand.Float64() < sponsoredShare) {
		feePayer = w.drawSponsor()
	}
	p := w.signDraft(d, feePayer)
	w.shard.writer.AppendJSON(record.IntentsFile, p.intent)
	outcomes := w.startCalls(*p, d.connectionIndex)
	if feePayer != d.sender && rand.Float64() < siblingShare {
		// An ID has bit 0 of the hash, so only half of the sponsors give the sibling.
		if sponsor := w.drawSponsor(); sponsor != d.sender {
			if sibling := w.signDraft(d, sponsor); sibling.call.ID != p.call.ID {
				w.shard.writer.AppendJSON(record.IntentsFile, sibling.intent)
				w.sendLater(sibling, time.Duration(rand.IntN(2))*rand.N(maxSiblingDelay))
			}
		}
	}
	return outcomes
}

func (w *intentWorker) sendIntent(sender uint32, operations ...record.Operation) record.Outcome {
	return <-w.startIntent(w.newDraft(sender, operations...))
}

func (w *intentWorker) sendLater(p *payment, delay time.Duration) {
	w.flows.Go(func() {
		if sleepFor(w.ctx, delay) {
			<-w.startCalls(*p, rand.IntN(len(w.shard.sendConnections)))
		}
	})
}

// startCalls sends a copy of original with its retries. Like a plain payment, an accepted intent is not sent again
// while it is open, so the client cannot help the cluster to keep promise 4.
func (w *intentWorker) startCalls(original payment, connectionIndex int) <-chan record.Outcome {
	p, outcomes := original, make(chan record.Outcome, 1)
	w.mutex.Lock()
	_, isOpen := w.openPayments[p.call.ID]
	w.mutex.Unlock()
	if isOpen || w.ctx.Err() != nil {
		outcomes <- record.OutcomeUnknown
		return outcomes
	}
	p.call.ScheduledAt, p.call.IsSync = record.Now(), rand.Float64() < syncShare
	if w.anonymousConnections != nil && rand.IntN(2) == 0 {
		p.anonymousConnections = w.anonymousConnections[p.call.Sender%2]
	}
	p.onFinish = func(outcome record.Outcome) {
		if rand.Float64() < lateRepeatShare {
			w.sendLater(&original, rand.N(maxRepeatDelay))
		}
		outcomes <- outcome
	}
	if !p.isRepeat {
		w.trackPayment(&p, 1)
	}
	original.isRepeat = true
	w.sendPayment(&p, connectionIndex)
	return outcomes
}

// classifyIntentReply leaves the truth of a reason, and of another hash, to the checks of the IntentAnswer.
func classifyIntentReply(call *record.Call, answer reply) record.Outcome {
	hash := record.ParseHash(answer.result, "transactionHash")
	if !call.IsSync {
		hash = common.HexToHash(answer.result.Str)
	}
	switch {
	case answer.err == nil && hash != call.Hash:
		return record.OutcomeOtherHash
	case answer.code == 4 && common.HexToHash(answer.errorData.Str) != call.Hash:
		return record.OutcomeOtherHash
	case answer.code == 6 || answer.code == -32000:
		return record.OutcomeDeclined
	}
	return classifyReply(call, answer)
}

// omitLogs returns a result without the fields that make up most of a receipt, and that its transfers repeat.
func omitLogs(result gjson.Result) json.RawMessage {
	if !result.IsObject() {
		return json.RawMessage(result.Raw)
	}
	var fields []string
	result.ForEach(func(key, value gjson.Result) bool {
		if key.Str != "logs" && key.Str != "logsBloom" {
			fields = append(fields, key.Raw+":"+value.Raw)
		}
		return true
	})
	return json.RawMessage("{" + strings.Join(fields, ",") + "}")
}

func (s *shard) recordIntentAnswer(p *payment, call record.Call, answer reply) {
	entry := record.IntentAnswer{
		Probe: newProbe(call, int(call.Node), "send", answer), HasNoToken: p.anonymousConnections != nil,
		ErrorData: json.RawMessage(answer.errorData.Raw),
	}
	entry.Result = omitLogs(answer.result)
	s.writer.AppendJSON(record.IntentAnswersFile, entry)
}
