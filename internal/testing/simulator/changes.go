package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// FirstChangeSeed is the least seed whose run has configuration changes and real signatures.
	FirstChangeSeed = 1_000_000_000
	// FirstActivationSeed is the least seed whose chain also starts at the previous protocol version, and activates the newest.
	FirstActivationSeed = 2_000_000_000
	// changeSubmitPeriod is the mean time between two submissions of a change.
	changeSubmitPeriod = 250 * time.Millisecond
	// outdatedPricePercent of the payments offer the base fee of the genesis, whatever the chain has recorded.
	outdatedPricePercent = 15
)

// operator records settings.changeCount random changes, one at a time, as "zanzibar change" does.
type operator struct {
	*cluster
	pending *chain.ConfigChange
}

// draftChange returns a random next change of the final chain, with the approvals of approverCount producers.
func (o *operator) draftChange(approverCount int) *chain.ConfigChange {
	schedule := o.history.finalState.GetSchedule()
	height := o.history.sealedHeight + chain.MinNoticeBlockCount + 1 + o.random.Uint64N(3)
	seed, key := o.drawKey()
	o.signingKeys[key] = chain.NewSigner(o.genesis, seed)
	change := drawElement(o.random,
		schedule.NewChange(height, chain.SettingProducerKey, uint8(o.random.IntN(o.producerCount)), key[:]),
		schedule.NewChange(height, chain.SettingBrokerKey, uint8(o.random.IntN(brokerCount)), key[:]),
		schedule.NewChange(height, chain.SettingBaseFee, 0, chain.EncodeInteger(drawElement(o.random, o.genesis.BaseFee/2, o.genesis.BaseFee*2))),
		schedule.NewChange(height, chain.SettingFeeAccount, 0, o.newWallet().address[:]),
	)
	if o.changesDistance && !o.activatesVersion && o.drawPercent(50) {
		change = o.draftDistanceChange(schedule, height)
	}
	if o.activatesVersion && len(schedule.Changes) == o.changeCount-1 {
		change = schedule.NewChange(height, chain.SettingProtocolVersion, 0, chain.EncodeInteger(uint64(chain.MaxProtocolVersion)))
	}
	o.approve(change, approverCount)
	return change
}

// approve adds the approvals of approverCount random producers to change.
func (o *operator) approve(change *chain.ConfigChange, approverCount int) {
	schedule := o.history.finalState.GetSchedule()
	for n := range o.iterate(o.drawSubset(o.producers, approverCount)) {
		change.Approve(uint8(n.id.Index), o.signingKeys[schedule.GetKey(chain.SettingProducerKey, uint8(n.id.Index), chain.NewestBlock)])
	}
}

// draftUnauthorizedChange returns a change with one approval less than a quorum. In half of the cases, the key of the
// first approver also signs in the name of a producer that has not approved.
func (o *operator) draftUnauthorizedChange() *chain.ConfigChange {
	change := o.draftChange(o.getQuorumSize() - 1)
	if producer := uint8(change.Approvals[0].Producer); o.drawPercent(50) {
		key := o.history.finalState.GetSchedule().GetKey(chain.SettingProducerKey, producer, chain.NewestBlock)
		hasApproved := func(approval chain.Approval) bool { return uint8(approval.Producer) == producer }
		for slices.ContainsFunc(change.Approvals, hasApproved) {
			producer = (producer + 1) % uint8(o.producerCount)
		}
		change.Approve(producer, o.signingKeys[key])
	}
	return change
}

func (o *operator) submitChanges() {
	schedule := o.history.finalState.GetSchedule()
	if len(schedule.Changes) >= o.changeCount {
		return
	}
	o.runAfter(o.drawDuration(0, 2*changeSubmitPeriod), o.submitChanges)
	if o.pending == nil || o.pending.PreviousHash != schedule.ComputeHeadHash() || o.pending.CheckNotice(o.history.sealedHeight+1) != nil {
		o.pending = o.draftChange(o.getQuorumSize())
		o.configuration.isApproved[o.pending.ComputeHash()] = true
		o.trace("a quorum approves: %s", o.pending)
	}
	for _, change := range []*chain.ConfigChange{o.pending, o.draftUnauthorizedChange()} {
		if n := o.drawNode(o.producers | o.gateways); n.incarnation != nil && n.follower != nil {
			f := n.follower
			f.process.post(o.drawDuration(0, changeSubmitPeriod), func(monotime.Time) { f.machine.ProposeConfigChange(change) })
		}
	}
}

// drawGasPrice returns the price that a new payment offers.
func (c *cluster) drawGasPrice() uint64 {
	if c.changeCount == 0 || !c.offersOnlyCurrentPrices && c.drawPercent(outdatedPricePercent) {
		return c.genesis.BaseFee
	}
	_, greatest := c.history.finalState.GetSchedule().GetBaseFeeRange(c.history.getFinalHeight())
	return greatest
}

// waitForChanges demands that a healed cluster records all changes, and returns the greatest of their heights.
func (c *cluster) waitForChanges() (lastHeight uint64) {
	c.require(CheckConfiguration, 2*recoveryTimeout, func() string {
		if count := len(c.history.finalState.GetSchedule().Changes); count < c.changeCount {
			return fmt.Sprintf("%d of %d changes are final", count, c.changeCount)
		}
		return ""
	})
	for _, change := range c.history.finalState.GetSchedule().Changes {
		lastHeight = max(lastHeight, uint64(change.Height))
	}
	return lastHeight
}

func (c *cluster) waitForFinalHeight(height uint64) {
	c.require(CheckProgress, 2*recoveryTimeout, func() string {
		if c.history.getFinalHeight() < height {
			return fmt.Sprintf("block %d is not final", height)
		}
		return ""
	})
}
