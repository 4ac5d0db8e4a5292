package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	holdsFileName = "holds.json"
	// payeeWallet and the payers after it must be funded, and beyond the wallets of the bench.
	payeeWallet   = 1_000_000
	holdsPerPayer = 64
	mintedAmount  = 1_000_000
	payerInterval = 200 * time.Millisecond
	// endLagPayerCount and shortHoldLifetime put the end of a hold into a later delta than its start.
	endLagPayerCount  = 150
	shortHoldLifetime = 40 * time.Second
)

// The index of a hold, modulo holdFateCount, selects what becomes of it.
const (
	holdStays = iota
	holdIsCaptured
	holdIsReleased
	holdExpires
	holdFateCount
)

// holdsRun determines the expected state. Each payer has authorized holdsPerPayer holds of Asset.
type holdsRun struct {
	Asset      common.Address
	PayerCount int
}

func getPayerWallet(payer int) uint64 { return payeeWallet + 1 + uint64(payer) }

func getHoldID(index int) common.Hash { return common.Hash{1, byte(index)} }

func getHoldAmount(payer, index int) int64 { return int64(2 * (1 + index + payer%1000)) }

// isEnded reports whether the payee has captured and released holds of payer.
func (r *holdsRun) isEnded(payer int) bool { return payer < r.PayerCount-endLagPayerCount }

// sendHolds returns once all holds that are meant to expire have done so.
func sendHolds(ctx context.Context, outputDirectory string, manifest *devnet.Manifest, duration time.Duration) error {
	cluster, err := connectTo(manifest.ListNodes("gateway")...)
	if err != nil {
		return err
	}
	defer cluster.Close()
	pay := func(wallet uint64, calls ...client.Call) (*client.Receipt, error) {
		signed, err := cluster.SignEnvelope(ctx, allocation.DeriveDevnetKey(wallet), client.Envelope{Calls: calls})
		if err != nil {
			return nil, err
		}
		result := cluster.SendEnvelope(ctx, signed)
		return result.Receipt, result.Err
	}
	payee := allocation.DeriveDevnetAddress(payeeWallet)
	creation, err := pay(0, client.NewCreateAssetCall("Holds", "HOLD", 2, payee))
	if err != nil {
		return fmt.Errorf("create the asset: %w", err)
	}
	run := holdsRun{Asset: creation.ListCreatedAssets()[0]}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(payerInterval) {
		payer := run.PayerCount
		if _, err := pay(payeeWallet, run.buildPayeeCalls(payer)...); err != nil {
			return fmt.Errorf("mint to payer %d: %w", payer, err)
		}
		if _, err := pay(getPayerWallet(payer), run.buildAuthorizations(payer, payee)...); err != nil {
			return fmt.Errorf("authorize the holds of payer %d: %w", payer, err)
		}
		run.PayerCount++
	}
	time.Sleep(shortHoldLifetime + 3*time.Second)
	encoded, err := json.Marshal(run)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, holdsFileName), encoded, 0o600)
}

// buildPayeeCalls funds payer, and ends holds of an earlier one.
func (r *holdsRun) buildPayeeCalls(payer int) []client.Call {
	address := allocation.DeriveDevnetAddress(getPayerWallet(payer))
	calls := []client.Call{client.NewMintCall(r.Asset, address, big.NewInt(mintedAmount))}
	earlier := payer - endLagPayerCount
	if earlier < 0 {
		return calls
	}
	address = allocation.DeriveDevnetAddress(getPayerWallet(earlier))
	for index := range holdsPerPayer {
		switch index % holdFateCount {
		case holdIsCaptured:
			amount := big.NewInt(getHoldAmount(earlier, index) / 2)
			calls = append(calls, client.NewCaptureCall(address, getHoldID(index), amount))
		case holdIsReleased:
			calls = append(calls, client.NewReleaseCall(address, getHoldID(index)))
		}
	}
	return calls
}

func (r *holdsRun) buildAuthorizations(payer int, payee common.Address) (calls []client.Call) {
	for index := range holdsPerPayer {
		lifetime := 24 * time.Hour
		if index%holdFateCount == holdExpires {
			lifetime = shortHoldLifetime
		}
		calls = append(calls, client.NewAuthorizeCall(getHoldID(index), client.Hold{
			Payee: payee, Asset: r.Asset, Amount: big.NewInt(getHoldAmount(payer, index)),
			ExpiresAt: time.Now().Add(lifetime),
		}))
	}
	return calls
}

// checkHolds compares a node's holds and balances with the amounts that follow from the calls.
func (r *holdsRun) checkHolds(ctx context.Context, node *client.Client) error {
	checkBalance := func(wallet uint64, expected int64) error {
		balance, err := node.GetAssetBalance(ctx, r.Asset, allocation.DeriveDevnetAddress(wallet))
		if err == nil && balance.Cmp(big.NewInt(expected)) != 0 {
			return fmt.Errorf("wallet %d has %d of %s, expected %d", wallet, balance, r.Asset, expected)
		}
		return err
	}
	var payeeBalance int64
	for payer := range r.PayerCount {
		address := allocation.DeriveDevnetAddress(getPayerWallet(payer))
		payerBalance := int64(mintedAmount)
		for index := range holdsPerPayer {
			expected := getHoldAmount(payer, index)
			fate := index % holdFateCount
			if fate == holdIsCaptured && r.isEnded(payer) {
				payeeBalance += expected / 2
				payerBalance -= expected / 2
			}
			if fate == holdExpires || fate != holdStays && r.isEnded(payer) {
				expected = 0
			}
			payerBalance -= expected
			hold, err := node.GetHold(ctx, address, getHoldID(index))
			if err != nil {
				return err
			}
			if hold.Amount.Cmp(big.NewInt(expected)) != 0 {
				return fmt.Errorf("hold %d of payer %d has %d, expected %d", index, payer, hold.Amount, expected)
			}
		}
		if err := checkBalance(getPayerWallet(payer), payerBalance); err != nil {
			return err
		}
	}
	return checkBalance(payeeWallet, payeeBalance)
}
