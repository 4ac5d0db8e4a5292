package audit_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

var network = chainfixture.NewNetwork(1)

func runAudit(t *testing.T, blocks ...*chain.Block) (audit.Report, error) {
	auditor, err := audit.NewAuditor(network.Genesis, network.CloneAccounts())
	require.NoError(t, err)
	err = auditor.Run(t.Context(), func(_ context.Context, number uint64) ([]byte, error) {
		return chain.MustEncodeRLP(blocks[number]), nil
	}, uint64(len(blocks)-1), func(audit.Report) {})
	return auditor.GetReport(), err
}

// newBranch returns one sealed block and an open block with one payment.
func newBranch() *chainfixture.Branch {
	branch := network.NewBranch()
	branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5}, chainfixture.Transfer{Sender: 1, Receiver: 100, Value: 7, Memo: []byte("memo")})
	branch.Seal()
	branch.AddTransfers(chainfixture.Transfer{Sender: 2, Value: 9})
	return branch
}

func TestValidChainPasses(t *testing.T) {
	branch := newBranch()
	branch.OpenSoloEpoch()
	branch.Seal()
	branch.OpenQuorumEpoch()
	branch.AddNotices(chain.Notice{Hash: common.Hash{1}, Rejection: "nonce too low"})
	seal := branch.Seal()
	report, err := runAudit(t, branch.Blocks...)
	require.NoError(t, err)
	assert.Equal(t, audit.Report{
		Height: 3, BlockHash: seal.Seal().BlockHash.Hex(), PaymentCount: 3, VoidMarkCount: 1, AccountCount: chainfixture.WalletCount + 2,
	}, report)
}

func TestChangingAnyByteOfABlockFails(t *testing.T) {
	encoded := chain.MustEncodeRLP(newBranch().Blocks[1])
	// A finding in the decoder or in a signature precedes execution, so one auditor serves all attempts.
	auditor, err := audit.NewAuditor(network.Genesis, network.CloneAccounts())
	require.NoError(t, err)
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		require.ErrorIs(t, auditor.CheckBlock(changed), audit.ErrInvalidChain, "byte %d", index)
	}
	require.NoError(t, auditor.CheckBlock(encoded))
}

func TestSignedSealsWithWrongContentsFail(t *testing.T) {
	for expected, change := range map[string]func(*chain.SealParameters){
		"transactionsRoot": func(p *chain.SealParameters) { p.Roots.Transactions[0]++ },
		"receiptsRoot":     func(p *chain.SealParameters) { p.Roots.Receipts[0]++ },
		"stateRoot":        func(p *chain.SealParameters) { p.Roots.State[0]++ },
		"parentHash":       func(p *chain.SealParameters) { p.Parent = network.Genesis.BuildSeal().Seal() },
		"extraData":        func(p *chain.SealParameters) { p.VoidIndex = nil },
		"block hash": func(p *chain.SealParameters) {
			genesis := *p.Genesis
			genesis.FeeAccount[0]++
			p.Genesis = &genesis
		},
	} {
		branch := newBranch()
		branch.OpenSoloEpoch()
		branch.SealWith(change)
		report, err := runAudit(t, branch.Blocks...)
		assert.ErrorContains(t, err, "block 2: "+expected)
		assert.EqualValues(t, 1, report.Height)
	}
}

func TestSignedBatchesWithInvalidPaymentsFail(t *testing.T) {
	forged := network.SignPayment(3, 0, common.Address{1}, 1, nil)
	forged.Sender = allocation.DeriveDevnetAddress(4)
	for expected, payment := range map[string]*chain.Payment{
		"but debits":         forged,
		"nonce too low":      network.SignPayment(0, 0, common.Address{1}, 1, nil),
		"insufficient funds": network.SignPayment(100, 0, common.Address{1}, 1, nil),
	} {
		branch := newBranch()
		parent, signer := branch.Blocks[1].SealEntry(), network.Producers[1]
		batch := chain.NewBatch(chain.NewChildHeader(parent, chain.KindBatch), []*chain.Payment{payment}, new(chain.Accumulator), signer)
		seal := chain.NewSeal(chain.NewChildHeader(batch, chain.KindSeal), &chain.SealParameters{Genesis: network.Genesis, Parent: parent.Seal()}, signer)
		_, err := runAudit(t, append(branch.Blocks, &chain.Block{Entries: []*chain.Entry{batch, seal}})...)
		assert.ErrorContains(t, err, expected)
	}
}

func TestMissingAndForeignBlocksFail(t *testing.T) {
	branch := newBranch()
	branch.Seal()
	_, err := runAudit(t, branch.Blocks[0], branch.Blocks[2])
	assert.ErrorContains(t, err, "block 1: entry 0 has the header")

	other := network.NewBranch()
	other.Seal()
	_, err = runAudit(t, branch.Blocks[0], other.Blocks[1], branch.Blocks[2])
	assert.ErrorContains(t, err, "block 2: entry 0 has the header")
}

func TestWrongOpeningBalancesFail(t *testing.T) {
	accounts := network.CloneAccounts()
	require.NoError(t, accounts.Execute(network.SignPayment(0, 0, common.Address{1}, 1, nil)))
	_, err := audit.NewAuditor(network.Genesis, accounts)
	assert.ErrorContains(t, err, "state root of block 0")

	genesis := *network.Genesis
	genesis.TotalSupply = uint256.NewInt(1)
	_, err = audit.NewAuditor(&genesis, network.CloneAccounts())
	assert.ErrorContains(t, err, "expected the total supply of 1")
}

func TestFetchErrorIsNoFinding(t *testing.T) {
	auditor, err := audit.NewAuditor(network.Genesis, network.CloneAccounts())
	require.NoError(t, err)
	refused := errors.New("connection refused")
	err = auditor.Run(t.Context(), func(context.Context, uint64) ([]byte, error) { return nil, refused }, 3, func(audit.Report) {})
	assert.ErrorIs(t, err, refused)
	assert.NotErrorIs(t, err, audit.ErrInvalidChain)
}

func TestVoidMarkMayStartEarlyButNotLate(t *testing.T) {
	for index, isValid := range []bool{true, true, false} {
		branch := newBranch()
		branch.OpenSoloEpoch()
		branch.AddTransfers(chainfixture.Transfer{Sender: 3})
		seal := branch.SealWith(func(p *chain.SealParameters) {
			p.VoidIndex, p.UncommittedIndex = new(uint32(max(index, 1))), new(uint32(index))
		})
		mark, _ := chain.GetVoidMark(seal.Seal().Header)
		require.EqualValues(t, index, mark.Index)
		_, err := runAudit(t, branch.Blocks...)
		assert.Equal(t, isValid, err == nil, "mark at %d: %v", index, err)
	}
}

func TestSnapshotMustHaveTheSealAndAllChangesOfTheChain(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	change := network.ReplaceKey(1000, chain.SettingProducerKey, 1)
	branch.AddConfigChange(change)
	seal := branch.Seal()
	auditor, err := audit.NewAuditor(network.Genesis, network.CloneAccounts())
	require.NoError(t, err)
	require.NoError(t, auditor.CheckDecodedBlock(branch.Blocks[1]))
	schedule := branch.CloneAccounts().GetSchedule()
	require.NoError(t, auditor.CheckSnapshot(seal, schedule))
	require.ErrorContains(t, auditor.CheckSnapshot(seal, chain.Schedule{Genesis: network.Genesis}), "0 configuration changes")
	require.ErrorContains(t, auditor.CheckSnapshot(newBranch().Blocks[1].SealEntry(), schedule), "another chain")
}
