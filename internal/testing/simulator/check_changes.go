package simulator

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// configurationRecord is the ground truth about the configuration changes of a run.
type configurationRecord struct {
	// isApproved holds the hashes of the changes that a quorum has approved.
	isApproved map[common.Hash]bool
	// verifier is that of an auditor, which has the genesis and the changes of the final blocks.
	verifier      *chain.Verifier
	authenticator *linkauth.Authenticator
	feeIncome     map[common.Address]uint64
}

func (c *cluster) startChanges() {
	verifier := c.newKeyState(wire.Broker(0)).Final
	c.configuration = &configurationRecord{map[common.Hash]bool{}, verifier, linkauth.New(wire.RoleProducer, verifier), map[common.Address]uint64{}}
	c.runAfter(c.drawMilliseconds(300, 1500, 3000), (&operator{cluster: c}).submitChanges)
}

// checkBlockConfiguration requires that a final block records only approved changes, and obeys those that have taken effect.
func (c *cluster) checkBlockConfiguration(block *chain.Block) {
	record, state, header := c.configuration, c.history.finalState, block.SealEntry().Seal().Header
	if record == nil {
		return
	}
	record.verifier.SetChanges(state.GetSchedule().Changes)
	for _, entry := range block.Entries {
		if change := entry.ConfigChange(); change != nil && !record.isApproved[change.ComputeHash()] {
			c.fail(CheckConfiguration, "block %d records a change that no quorum approved: %s", entry.Block, change)
		}
		if !record.verifier.VerifyEntry(entry) {
			c.fail(CheckConfiguration, "the final %s is not signed with the key of its block", formatEntry(entry))
		}
	}
	baseFee, feeAccount := c.genesis.BaseFee, c.genesis.FeeAccount
	version := max(c.genesis.ProtocolVersion, chain.ProtocolVersion1)
	for _, change := range state.GetSchedule().Changes {
		switch {
		case uint64(change.Height) > block.Number():
		case change.Setting == chain.SettingBaseFee:
			baseFee = binary.BigEndian.Uint64(change.Value)
		case change.Setting == chain.SettingFeeAccount:
			feeAccount = common.Address(change.Value)
		case change.Setting == chain.SettingProtocolVersion:
			version = chain.ProtocolVersion(binary.BigEndian.Uint64(change.Value))
		}
	}
	for _, entry := range block.Entries {
		if actual := entry.GetProtocolVersion(); actual != version {
			c.fail(CheckConfiguration, "the final %s has protocol version %d, expected %d", formatEntry(entry), actual, version)
		}
	}
	if header.BaseFee.Uint64() != baseFee || header.Coinbase != feeAccount {
		c.fail(CheckConfiguration, "block %d has the base fee %d for %s, expected %d for %s", block.Number(), header.BaseFee, header.Coinbase, baseFee, feeAccount)
	}
	for _, content := range block.Payments() {
		if content.FeeCap < baseFee {
			c.fail(CheckConfiguration, "block %d charges %d per gas to a payment that offers %d", block.Number(), baseFee, content.FeeCap)
		}
	}
	record.feeIncome[feeAccount] += baseFee * header.GasUsed
	if account, _ := state.GetAccount(feeAccount, state.Checkpoint()); account.Balance.Uint64() != record.feeIncome[feeAccount] {
		c.fail(CheckConfiguration, "the fee account has %s after block %d, expected %d", &account.Balance, block.Number(), record.feeIncome[feeAccount])
	}
}

// checkCertificateKeys requires that a merchant who knows the final changes accepts certificate.
func (c *cluster) checkCertificateKeys(issuer *node, certificate *chain.Certificate) {
	if c.configuration != nil && c.configuration.authenticator.IsForged(certificate) {
		c.fail(CheckConfiguration, "%s certified %s with a key that is not valid for its block", issuer, certificate.Prefix.Position)
	}
}
