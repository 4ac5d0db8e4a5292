package client_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"math/big"
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// newPayrollWithoutTag has an unsent journal of the rows A,3000 B,2000 A,500 from the SDK that gave payments no tag.
func newPayrollWithoutTag(t *testing.T) *payroll {
	p := newPayroll(t, 0)
	contents, err := os.ReadFile("testdata/untagged_journal.json")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(p.journalPath, contents, 0o600))
	return p
}

const releasedTag = 0xabcdef

// signReleased returns a payment of payout as release 872b478 signs it, and its record.
func (p *payroll) signReleased(payout client.Payout, nonce uint64) map[string]any {
	return p.signWithTag(payout, nonce, releasedTag)
}

func (p *payroll) signWithTag(payout client.Payout, nonce uint64, tag int64) map[string]any {
	chainID := new(big.Int).SetUint64(network.Genesis.ChainID)
	transaction := types.MustSignNewTx(allocation.DeriveDevnetKey(0), types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: nonce, To: &payout.To, Value: payout.Value, Gas: params.TxGas,
		GasTipCap: big.NewInt(tag), GasFeeCap: new(big.Int).SetUint64(network.Genesis.BaseFee),
	})
	return map[string]any{"id": payout.ID, "transaction": transaction}
}

func getTransaction(record map[string]any) *types.Transaction {
	return record["transaction"].(*types.Transaction)
}

func (p *payroll) executeReleased(record map[string]any) error {
	raw, err := getTransaction(record).MarshalBinary()
	require.NoError(p.t, err)
	_, err = p.cluster.SendRawTransactionSync(raw, 0)
	return err
}

// writeReleasedJournal writes a journal of version 3 whose first nonce is 0, and that names the newest block.
func (p *payroll) writeReleasedJournal(accountedNonce uint64, records ...map[string]any) {
	block, err := p.cluster.GetHeaderByNumber(-1)
	require.NoError(p.t, err)
	p.writeJournal(3, map[string]any{
		"payouts": records, "firstNonce": 0, "accountedNonce": accountedNonce, "accountedBlock": block,
	})
}

// writeJournal adds the chain and the payer to fields.
func (p *payroll) writeJournal(version int, fields map[string]any) {
	fields["genesisHash"] = p.cluster.GetGenesis().ComputeHash()
	fields["payer"] = allocation.DeriveDevnetAddress(0)
	contents, err := json.Marshal(fields)
	require.NoError(p.t, err)
	encoded, err := json.Marshal(map[string]any{
		"version": version, "checksum": common.Hash(sha256.Sum256(contents)), "contents": json.RawMessage(contents),
	})
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(p.journalPath, encoded, 0o600))
}

// newReleasedPayroll has a journal of version 3 with the payouts at the nonces from 0 on, of which the first has executed.
func newReleasedPayroll(t *testing.T, payoutCount int) (p *payroll, records []map[string]any) {
	p = newPayroll(t, payoutCount)
	for nonce, payout := range p.payouts {
		records = append(records, p.signReleased(payout, uint64(nonce)))
	}
	p.writeReleasedJournal(0, records...)
	require.NoError(t, p.executeReleased(records[0]))
	return p, records
}

func (p *payroll) readJournalVersion() int64 {
	contents, err := os.ReadFile(p.journalPath)
	require.NoError(p.t, err)
	return gjson.GetBytes(contents, "version").Int()
}

func TestReleasedJournalFinishes(t *testing.T) {
	for name, interfere := range map[string]func(*payroll, []map[string]any){
		"undisturbed":    func(*payroll, []map[string]any) {},
		"nonces taken":   func(p *payroll, _ []map[string]any) { p.payFromAnotherProgram(2) },
		"all taken":      func(p *payroll, _ []map[string]any) { p.payFromAnotherProgram(9) },
		"fee raised":     func(p *payroll, _ []map[string]any) { p.cluster.changeBaseFee(3 * network.Genesis.BaseFee) },
		"payout added":   func(p *payroll, _ []map[string]any) { p.addPayout() },
		"payment pruned": func(p *payroll, _ []map[string]any) { p.pruneFirstPayment(errPrunedMatch) },
		"payment rejected": func(p *payroll, records []map[string]any) {
			rejected := getTransaction(records[2]).Hash()
			p.setInterceptors(func(payment *chain.Payment) error {
				if payment.Hash == rejected {
					return nodeError{client.CodeInvalidPayment, "insufficient funds for gas * price + value", nil}
				}
				return nil
			}, func(hash common.Hash, _ bool) (status client.Status, _ error) {
				if hash == rejected {
					status = client.StatusRejected
				}
				return status, nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, records := newReleasedPayroll(t, 5)
			useOlderCopy := p.copyJournal()
			interfere(p, records)
			p.finishAndRequirePaidOnce()
			p.finishAndRequirePaidOnce()
			useOlderCopy()
			p.addPayout()
			p.finishAndRequirePaidOnce()
		})
	}
}

func TestReleasedJournalBehindABalancer(t *testing.T) {
	runBehindBalancers(t, func(t *testing.T, current *fakeCluster, url string) {
		p := newPayroll(t, 3)
		p.cluster, p.url = current, current.startGateway(t, nil)
		p.writeReleasedJournal(0, p.signReleased(p.payouts[0], 0), p.signReleased(p.payouts[1], 1))
		p.payFromAnotherProgram(1)
		p.url = url
		p.finishAndRequirePaidOnce()
	})
}

func TestReleasedJournalStaysReadableByItsSDKOnAChainWithoutEnvelopes(t *testing.T) {
	p := newPayroll(t, 2)
	p.cluster = newInactiveCluster()
	p.url = p.cluster.startGateway(t, nil)
	p.writeReleasedJournal(0, p.signReleased(p.payouts[0], 0), p.signReleased(p.payouts[1], 1))
	p.finishAndRequirePaidOnce()
	p.addPayout()
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrPaymentTypesInactive)
	require.EqualValues(t, 3, p.readJournalVersion())
	p.cluster.applyChange(getActivation(), activationHeight)
	p.finishAndRequirePaidOnce()
	require.EqualValues(t, 4, p.readJournalVersion())
}

func TestReleasedPaymentIsNotReplacedUntilAQuorumHasFinalizedItsNonce(t *testing.T) {
	for name, isFinalityStopped := range map[string]bool{"the nonce is not final": true, "a solo producer answers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayroll(t, 1)
			p.writeReleasedJournal(0, p.signReleased(p.payouts[0], 0))
			p.payFromAnotherProgram(1)
			p.cluster.isFinalityStopped.Store(isFinalityStopped)
			// A run that waits for the final nonce asks for no status, and ends by the timeout.
			ctx, cancel := context.WithTimeout(newContext(t), 2*time.Second)
			defer cancel()
			questionCount := 0
			p.setInterceptors(nil, func(common.Hash, bool) (status client.Status, _ error) {
				questionCount++
				if questionCount == 3 {
					cancel()
				}
				if !isFinalityStopped {
					status = client.StatusUnknown
				}
				return status, nil
			})
			_, err := p.run(ctx)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.Zero(t, p.getReceivedAmount(p.payouts[0]))

			p.cluster.isFinalityStopped.Store(false)
			p.setInterceptors(nil, nil)
			p.finishAndRequirePaidOnce()
		})
	}
}

func TestReleasedPaymentWhoseOutcomeIsPrunedIsNeverPaidAgain(t *testing.T) {
	p, _ := newReleasedPayroll(t, 3)
	p.pruneFirstPayment(errPrunedUnknown)
	results, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	for index, payout := range p.payouts {
		assert.Equal(t, index > 0, results[index].IsPaid)
		assert.Equal(t, payout.Value.Uint64(), p.getReceivedAmount(payout))
	}
}

// The newer copy, run by the earlier SDK, has signed replacements of both payouts, and has sent executedCount of them.
func TestReplacementsOfANewerReleasedCopyPayNobodyTwice(t *testing.T) {
	for executedCount := range 3 {
		older, records := newReleasedPayroll(t, 3)
		older.payFromAnotherProgram(2)
		newer := older.fork()
		replacements := []map[string]any{newer.signReleased(newer.payouts[1], 3), newer.signReleased(newer.payouts[2], 4)}
		replacements[1]["prerequisite"] = getTransaction(replacements[0]).Hash()
		newer.writeReleasedJournal(3, records[0], replacements[0], replacements[1])
		for _, record := range replacements[:executedCount] {
			require.NoError(t, newer.executeReleased(record))
		}
		if executedCount > 0 {
			older.requireRefusedAsOutdated()
		} else {
			older.finishAndRequirePaidOnce()
			require.ErrorContains(t, newer.executeReleased(replacements[0]), "nonce too low")
		}
		newer.finishAndRequirePaidOnce()
	}
}

// The older copy has paid at the nonces that the newer one had found taken.
func TestReleasedReplacementIsNotSentAfterARestore(t *testing.T) {
	p, records := newReleasedPayroll(t, 2)
	restoreChain := p.backUpChain()
	p.payFromAnotherProgram(1)
	p.writeReleasedJournal(2, records[0], p.signReleased(p.payouts[1], 2))
	restoreChain()
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
	require.NoError(t, p.executeReleased(records[1]))
	p.requireRefusedAsOutdated()
}

// A journal of version 2 has neither its first nonce nor a block, so only the hash shows that a lower nonce was signed.
func TestReplacementInAJournalOfVersion2IsNotSentAfterARestore(t *testing.T) {
	// The older copy has paid with the original, or with a replacement of its own.
	for executedNonce := range uint64(2) {
		p := newPayroll(t, 1)
		original, replacement := p.signReleased(p.payouts[0], 0), p.signReleased(p.payouts[0], 2)
		replacement["replaced"] = []common.Hash{getTransaction(original).Hash()}
		p.writeJournal(2, map[string]any{"payouts": []any{replacement}, "accountedNonce": 2})
		for nonce := range uint64(2) {
			if nonce == executedNonce {
				require.NoError(t, p.executeReleased(p.signReleased(p.payouts[0], nonce)))
			} else {
				p.payFromAnotherProgram(1)
			}
		}
		p.requireRefusedAsOutdated()
	}
}

func TestEnvelopeIsNotSentAfterARestoreHasRevivedAReleasedPayment(t *testing.T) {
	p, records := newReleasedPayroll(t, 2)
	restoreChain := p.backUpChain()
	p.payFromAnotherProgram(1)
	// The first request spends a nonce, and the second has the envelope.
	p.runUntilRequest(1)
	restoreChain()
	require.NoError(t, p.executeReleased(records[1]))
	p.payFromAnotherProgram(1)
	p.requireRefusedAsOutdated()
}

func TestReleasedJournalFindsALostPayoutAlthoughALaterOneWasSentAgain(t *testing.T) {
	p, records := newReleasedPayroll(t, 2)
	p.finishAndRequirePaidOnce()
	p.cluster = newFakeCluster()
	p.url = p.cluster.startGateway(t, nil)
	p.payFromAnotherProgram(1)
	require.NoError(t, p.executeReleased(records[1]))
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
}

func TestReleasedJournalLeavesTheNoncesOfLostPaymentsFree(t *testing.T) {
	p := newPayroll(t, 2)
	p.writeReleasedJournal(0, p.signReleased(p.payouts[0], 0), p.signReleased(p.payouts[1], 2))
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrChainReplaced)
	require.Len(t, p.cluster.executed, 1)
	p.payFromAnotherProgram(1)
	p.finishAndRequirePaidOnce()
}

func TestOnlyPrunedPaymentsThatAReleasedJournalLacksStopARun(t *testing.T) {
	p, _ := newReleasedPayroll(t, 3)
	p.finishAndRequirePaidOnce()
	p.payFromAnotherProgram(3)
	p.addPayout()
	p.cluster.prunedCount = 4
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	p.cluster.prunedCount = 3
	p.finishAndRequirePaidOnce()
}

// While a producer is down, a node cannot tell that a block is pruned.
func TestUnavailableAccountedBlockStopsNoRun(t *testing.T) {
	t.Parallel()
	p, _ := newReleasedPayroll(t, 2)
	p.cluster.unavailableHeaderCount = len(p.cluster.blockTimes)
	connection, err := client.New([]string{p.url}, client.Options{AttemptTimeout: time.Second})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.RunPayouts(newContext(t), allocation.DeriveDevnetKey(0), p.journalPath, p.payouts, client.PayoutOptions{})
	require.NoError(t, err)
}

func TestReplacementsAreNotSignedWithoutFunds(t *testing.T) {
	p := newPayroll(t, 1)
	half := new(big.Int).Rsh(p.cluster.GetBalance(allocation.DeriveDevnetAddress(0), "").ToInt(), 1)
	p.payouts[0].Value = half
	p.writeReleasedJournal(0, p.signReleased(p.payouts[0], 0))
	_, wallet := newWallet(t, 0, p.url)
	_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: half})
	require.NoError(t, err)
	results, err := p.run(newContext(t))
	require.ErrorContains(t, err, "insufficient funds")
	assert.Nil(t, results)
}

func TestSortedRowsOfOneAddressResume(t *testing.T) {
	p := newPayrollWithoutTag(t)
	p.setRows("A,500", "A,3001", "B,2000")
	_, err := p.run(newContext(t))
	require.ErrorIs(t, err, client.ErrJournalMismatch)
	for _, rows := range [][]string{{"A,500", "A,500", "A,3000", "B,2000"}, {"B,2000", "A,3000", "A,500", "A,500"}} {
		p.setRows(rows...)
		_, err = p.run(newContext(t))
		require.NoError(t, err)
		p.requireBalances(4000, 2000)
	}
}

func TestJournalWithoutATagIsRefusedOnlyForAnEqualTransferOfAnEarlierSDK(t *testing.T) {
	rows := []string{"A,3000", "B,2000", "A,500"}
	p := newPayrollWithoutTag(t)
	useOlderCopy := p.copyJournal()
	p.payFromAnotherProgram(1)
	restoreChain := p.backUpChain()
	require.NoError(t, p.runRows(rows...))
	useOlderCopy()
	require.NoError(t, p.runRows(append(rows, "B,70")...))
	p.requireBalances(3500, 2070)

	restoreChain()
	useOlderCopy()
	require.NoError(t, p.cluster.execute(network.SignPayment(0, 1, common.HexToAddress(firstEmployee), 3000, nil)))
	err := p.runRows(rows...)
	require.ErrorIs(t, err, client.ErrJournalOutdated)
	require.ErrorContains(t, err, "move the whole balance")
	p.requireBalances(3000, 0)
}

// An earlier SDK has replaced the first payment in one copy only, so the copies derive different nonce keys.
func TestCopiesWithoutATagNeverPayOnTwoNonceKeys(t *testing.T) {
	older := newPayroll(t, 2)
	first, second := older.signWithTag(older.payouts[0], 0, 0), older.signWithTag(older.payouts[1], 1, 0)
	older.writeReleasedJournal(0, first, second)
	older.payFromAnotherProgram(1)
	require.NoError(t, older.executeReleased(second))
	newer := older.fork()
	replacement := newer.signWithTag(newer.payouts[0], 2, 0)
	replacement["replaced"] = []common.Hash{getTransaction(first).Hash()}
	newer.writeReleasedJournal(2, replacement, second)

	// Request 0 spends nonce 2, and request 1 would send the envelope.
	older.runUntilRequest(1)
	newer.runUnlessOutdated()
	older.finishAndRequirePaidOnce()
}

// The newer copy has replaced every payment of the older, and derives its nonce key from a payout that the older lacks.
func TestCopiesWithoutATagOrACommonSeedNeverPayOnTwoNonceKeys(t *testing.T) {
	older := newPayroll(t, 1)
	first := older.signWithTag(older.payouts[0], 0, 0)
	older.writeReleasedJournal(0, first)
	older.payFromAnotherProgram(1)
	newer := older.fork()
	newer.addPayout()
	added, replacement := newer.signWithTag(newer.payouts[1], 1, 0), newer.signWithTag(newer.payouts[0], 2, 0)
	replacement["replaced"] = []common.Hash{getTransaction(first).Hash()}
	require.NoError(t, newer.executeReleased(added))
	newer.payFromAnotherProgram(1)
	newer.writeReleasedJournal(2, replacement, added)

	// Request 0 spends nonce 3, and request 1 would send the envelope.
	newer.runUntilRequest(1)
	older.runUnlessOutdated()
	newer.finishAndRequirePaidOnce()
}
