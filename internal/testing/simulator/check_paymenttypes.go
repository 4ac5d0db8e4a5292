package simulator

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// paymentTypesRecord is what the final chain says about intents, freezes and holds. It follows from the transactions
// and the events alone, so it shares no state with the rule.
type paymentTypesRecord struct {
	// byIntentID holds the final payments.
	byIntentID map[common.Hash]*payment
	isFrozen   map[common.Address]bool
	// holdExpiries holds the expiresAt of each open hold, by the topics of its payer and its ID.
	holdExpiries map[[2]common.Hash]uint64
}

// checkFinalEffects takes the next final payment, of a block with that timestamp.
func (c *cluster) checkFinalEffects(p *payment, content *chain.Payment, timestamp uint64) {
	record := &c.history.paymentTypes
	if p.Envelope != nil {
		if other := record.byIntentID[p.Envelope.IntentID]; other != nil {
			c.fail(CheckOutcome, "the payments %s and %s are final, and have one intent", other, p)
		}
		record.byIntentID[p.Envelope.IntentID] = p
		if validBefore := p.Envelope.ValidBefore; validBefore != 0 && timestamp >= validBefore {
			c.fail(
				CheckLedger,
				"payment %s is final at the time %d, and was valid before %d",
				p,
				timestamp,
				validBefore,
			)
		}
	}
	if record.isFrozen[content.Sender] || record.isFrozen[content.GetFeePayer()] {
		c.fail(CheckLedger, "a frozen account has signed the final payment %s", p)
	}
	for _, transfer := range content.Transfers() {
		isExempt := content.Sender == c.genesis.Authority || transfer.From == contract.HoldsAddress
		if !isExempt && (record.isFrozen[transfer.From] || record.isFrozen[transfer.To]) {
			c.fail(CheckLedger, "the final payment %s moves money from or to a frozen account", p)
		}
	}
	for index := 0; content.Effects != nil && index < len(content.Effects.Events); index++ {
		c.checkFinalEvent(p, &content.Effects.Events[index], timestamp)
	}
}

func (c *cluster) checkFinalEvent(p *payment, event *effects.Event, timestamp uint64) {
	record := &c.history.paymentTypes
	if known, err := contract.Authority.EventByID(
		event.Topics[0],
	); err == nil &&
		strings.HasSuffix(known.Name, "rozen") {
		record.isFrozen[common.BytesToAddress(event.Topics[1][:])] = known.Name == "Frozen"
	}
	known, err := contract.Holds.EventByID(event.Topics[0])
	if err != nil {
		return
	}
	key := [2]common.Hash(event.Topics[1:])
	expiresAt, isOpen := record.holdExpiries[key]
	switch name := known.Name; {
	case isOpen == (name == "HoldAuthorized"):
		c.fail(CheckLedger, "payment %s has the event %s for a hold that is open: %t", p, name, isOpen)
	case name == "HoldCaptured" && timestamp >= expiresAt, name == "HoldExpired" && timestamp < expiresAt:
		c.fail(CheckLedger, "payment %s has the event %s at %d for a hold until %d", p, name, timestamp, expiresAt)
	case isOpen:
		delete(record.holdExpiries, key)
	default:
		record.holdExpiries[key] = common.BytesToHash(event.Data).Big().Uint64()
	}
}

// checkSupplies requires that the final state conserves each asset, held money included.
func (c *cluster) checkSupplies() {
	heldNative, _ := finalState{c.history.finalState}.GetAccount(contract.HoldsAddress)
	if err := rule.CheckSupplies(c.history.finalState.Records(), heldNative); err != nil {
		c.fail(CheckLedger, "after block %d, %v", c.history.getFinalHeight(), err)
	}
}

// findOpenHold describes a hold that has not ended, or returns "". Every simulated hold expires within seconds, unless
// clocks that were set back have stopped the chain's time.
func (c *cluster) findOpenHold() string {
	h := &c.history
	dueTime := uint64(math.MaxUint64)
	for n := range c.iterate(c.producers) {
		if n.wallClockOffset < 0 {
			dueTime = h.blocks[h.getFinalHeight()].SealEntry().Timestamp
		}
	}
	expiries := slices.Collect(maps.Values(h.paymentTypes.holdExpiries))
	if len(expiries) > 0 && slices.Min(expiries) <= dueTime {
		return fmt.Sprintf("a hold until %d has not ended", slices.Min(expiries))
	}
	return ""
}

// checkIntentAnswers requires, at the end of a run, that no answer about an envelope could lead its sender to pay
// twice.
func (c *cluster) checkIntentAnswers(p *payment) {
	if p.Envelope == nil {
		return
	}
	c.checkIntentAnswer(p, p.rejection)
	executed := c.history.paymentTypes.byIntentID[p.Envelope.IntentID]
	if p.rejection != "" && executed != nil && executed != p && rule.ParseExecutedHash(p.rejection) != executed.Hash {
		c.fail(CheckAnswer, "payment %s is rejected for %q, but its intent is final as %s", p, p.rejection, executed)
	}
	for _, made := range p.calls {
		if invalid, isInvalid := errors.AsType[*chainview.InvalidPaymentError](made.err); isInvalid {
			c.checkIntentAnswer(p, invalid.Message)
		}
	}
}

func (c *cluster) checkIntentAnswer(p *payment, answer string) {
	executed := c.history.paymentTypes.byIntentID[p.Envelope.IntentID]
	isUnusable := strings.HasPrefix(answer, rule.ErrNonceTooLow.Error()) ||
		strings.HasPrefix(answer, rule.ErrExpired.Error())
	if isUnusable && executed != nil {
		c.fail(CheckAnswer, "payment %s got the answer %q, but its intent is final as %s", p, answer, executed)
	}
	named := rule.ParseExecutedHash(answer)
	if named != (common.Hash{}) && (executed == nil || executed == p || executed.Hash != named) {
		c.fail(
			CheckAnswer,
			"payment %s got the answer %q, but the final payment of its intent is %v",
			p,
			answer,
			executed,
		)
	}
}
