package check

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// probeCase is an answered read, with what the client knew when it sent the read.
type probeCase struct {
	record.Probe
	state    *paymentState
	result   gjson.Result
	position record.Position
	// wasPreconfirmed means that the client had a preconfirmation that the chain honors.
	wasAccepted, wasPreconfirmed, wasFinal bool
	describe                               func() string
}

// checkProbes takes the reads in the order of their answers, so each is compared with all that preceded it.
func (c *checker) checkProbes() {
	for _, block := range c.ProvisionalBlocks {
		for _, hashPrefix := range block.HashPrefixes {
			c.noteProvisionalSeal(hashPrefix, block.At)
		}
	}
	verifier := proof.Verifier{Genesis: c.Plan.Genesis, GenesisHash: c.getBlockHash(0)}
	c.checkChangeList(verifier)
	for _, probe := range c.Probes {
		p := probeCase{Probe: probe, state: c.payments.Get(probe.ID), result: gjson.ParseBytes(probe.Result)}
		p.describe = func() string {
			return fmt.Sprintf("%s answered %s for %s between %s and %s with %.200s%s", c.getNodeName(probe.Node), probe.Method, c.describePayment(probe.ID),
				c.formatTime(probe.SentAt), c.formatTime(probe.AnsweredAt), probe.Result, probe.Error)
		}
		if probe.Method == "send" {
			c.expect(SendAnswers, false, p.describe)
			continue
		}
		c.checkExpiredRead(p)
		if probe.Error != "" {
			c.Counts["reads that failed"]++
			c.expect(Reads, !probe.IsSettled && (probe.ErrorCode == 0 || probe.ErrorCode == -32005), p.describe)
			continue
		}
		p.position = record.ParsePosition(p.result, "transactionIndex")
		p.wasAccepted = c.isBefore(p.state.acceptedAt, probe.SentAt)
		p.wasPreconfirmed = c.isBefore(p.state.preconfirmedAt, probe.SentAt) && !p.state.isVoided
		p.wasFinal = c.isBefore(c.getFinalTime(p.state), probe.SentAt)
		switch probe.Method {
		case record.MethodStatus:
			c.checkStatus(p)
		case record.MethodReceipt:
			isRight := p.position == p.state.position && record.ParseHash(p.result, "blockHash") == c.getBlockHash(p.position.Block) &&
				record.ParseHash(p.result, "transactionHash") == probe.Hash && p.result.Get("status").Str == "0x1"
			isNull := p.result.Type == gjson.Null
			if isNull && p.wasFinal && c.isBehindWithoutQuorum(p) {
				c.Counts["null receipts of final payments, from a node that had no quorum and lacked the final block"]++
				continue
			}
			c.expect(Reads, isRight || isNull && !p.wasFinal, p.describe)
			if isRight && probe.ID.IsIntent() {
				c.checkReceiptEffects(probe.ID, p.result, p.describe)
			}
		case record.MethodNonce:
			nonce, err := hexutil.DecodeUint64(p.result.Str)
			isOwnWriteRequired := p.wasFinal || p.wasPreconfirmed || p.wasAccepted && !c.isPossiblySolo(p.state)
			c.expect(Reads, err == nil && (nonce > uint64(p.state.nonce) || !isOwnWriteRequired), p.describe)
		default:
			c.checkProof(verifier, p)
		}
	}
}

// isBehindWithoutQuorum reports whether the contract's column for a producer that is alone or cut off applies: a fault on
// the producers was recent, and the node's last status before the read showed neither the final block nor preconfirmations.
func (c *checker) isBehindWithoutQuorum(p probeCase) bool {
	count := sort.Search(len(c.Statuses), func(index int) bool { return c.Statuses[index].AnsweredAt > p.SentAt })
	isBehind, isWithoutQuorum := false, false
	for _, status := range slices.Backward(c.Statuses[:count]) {
		if status.Node == p.Node {
			isBehind, isWithoutQuorum = status.FinalHeight < p.state.position.Block, !status.IsPreconfirming
			break
		}
	}
	// The node may have lost its quorum since that status.
	if next := slices.IndexFunc(c.Statuses[count:], func(status record.Status) bool { return status.Node == p.Node && status.SentAt > p.AnsweredAt }); next >= 0 {
		isWithoutQuorum = isWithoutQuorum || !c.Statuses[count+next].IsPreconfirming
	}
	return isBehind && isWithoutQuorum && c.isNearProducerFault(p.SentAt, p.AnsweredAt)
}

func (c *checker) noteProvisionalSeal(hashPrefix uint64, at int64) {
	earliest := c.provisionalAt[hashPrefix]
	keepEarliest(&earliest, at)
	c.provisionalAt[hashPrefix] = earliest
}

// isPossiblySolo reports whether a solo producer may have taken the payment out of the chain for a while.
func (c *checker) isPossiblySolo(state *paymentState) bool {
	_, isProvisional := c.provisionalAt[state.hashPrefix]
	return isProvisional || state.isVoided || c.isNearProducerFault(state.firstSentAt, state.acceptedAt)
}

func (c *checker) checkStatus(p probeCase) {
	status, hasQuorum := p.result.Get("status").Str, p.result.Get("hasQuorum")
	isInChain := p.state.position.Block != 0
	c.checkFreshness(p.ID, p.Node, p.SentAt, p.AnsweredAt, status == "preconfirmed")
	isTrue := hasQuorum.IsBool() && p.result.Get("finalHeight").Exists()
	switch status {
	case "final":
		isTrue = isTrue && isInChain && p.position == p.state.position
		keepEarliest(&p.state.finalAt, p.AnsweredAt)
	case "rejected":
		isTrue = isTrue && !isInChain
		p.state.isRejected = true
	case "preconfirmed":
		c.checkPromisedPosition(p.ID, p.position, p.Node, p.AnsweredAt)
	case "provisional":
		c.noteProvisionalSeal(p.state.hashPrefix, p.AnsweredAt)
	case "unknown":
		isTrue = isTrue && hasQuorum.Bool() && !p.wasAccepted && !c.isBefore(p.state.preconfirmedAt, p.SentAt) && !p.wasFinal
	case "accepted", "void":
	default:
		isTrue = false
	}
	if status != "final" && isInChain {
		// A view that includes the block must say final. A view with a quorum is at most maxViewAge old.
		isTrue = isTrue && record.ParseQuantity(p.result, "finalHeight") < uint64(p.state.position.Block) &&
			(!hasQuorum.Bool() || !c.isBefore(c.getFinalTime(p.state), p.SentAt-maxViewAge))
	}
	if !isInChain {
		for _, earlier := range c.outcomeProbes[p.ID] {
			wasRejected := gjson.GetBytes(earlier.Result, "status").Str == "rejected" && c.isBefore(earlier.AnsweredAt, p.SentAt-maxViewAge)
			isTrue = isTrue && (!wasRejected || status == "rejected" || !hasQuorum.Bool())
		}
		c.outcomeProbes[p.ID] = append(c.outcomeProbes[p.ID], p.Probe)
	}
	c.expect(Statuses, isTrue, p.describe)
}

func (c *checker) checkProof(verifier proof.Verifier, p probeCase) {
	isNull := p.result.Type == gjson.Null
	if p.Method == record.MethodPaymentProof {
		c.expect(ProofAvailable, !isNull || !p.wasFinal && !p.wasPreconfirmed, p.describe)
	} else if isNull && p.wasPreconfirmed {
		c.Counts["null from zanzibar_getPreconfirmation for a preconfirmed payment"]++
	}
	if isNull {
		return
	}
	c.checkProofKeys(p)
	name, verify := Preconfirmation, verifier.VerifyPreconfirmation
	isRightPayment := record.ParseHash(p.result, "transactionHash") == p.Hash
	if p.Method == record.MethodPaymentProof && p.result.Get("type").Str == "finality" {
		name, verify = Finality, verifier.VerifyFinality
		isRightPayment = isRightPayment && p.position == p.state.position && record.ParseHash(p.result, "blockHash") == c.getBlockHash(p.position.Block)
	} else {
		c.checkPromisedPosition(p.ID, p.position, p.Node, p.AnsweredAt)
	}
	var err error
	key := sha256.Sum256(slices.Concat([]byte(name), verifier.GenesisHash[:], p.Result))
	if _, isValid := c.validProofs.Load(key); !isValid {
		if err = verify(p.Result); err == nil {
			c.validProofs.Store(key, true)
		}
	}
	c.expect(name, err == nil && isRightPayment, func() string { return fmt.Sprintf("%s: verification error: %v", p.describe(), err) })
}
