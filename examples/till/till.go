package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	// proofTimeout bounds one try, so that one sale without a proof does not hold up the others.
	proofTimeout    = 5 * time.Second
	proofRetryDelay = time.Second
)

// till acts only on what a proof shows. An event is unsigned, so it merely says which payment to prove.
type till struct {
	chain    *client.Client
	verifier *client.Verifier
	merchant common.Address
	// price is the least payment that releases the goods. A real till looks up the order that a memo names, and
	// compares its price with ComputeReceivedWithMemo.
	price  *big.Int
	output io.Writer
	// salesDirectory has a file for each released sale, and another for each booked one. One payment has several events,
	// also across a restart, and a gateway can repeat a valid proof. A real till keeps its sales in a database.
	salesDirectory string
	// changesPath keeps the chain's key changes, because a gateway could omit them after a restart.
	changesPath string
	// unproven holds the sales that await a proof. They are tried again from retryTime on.
	unproven  []sale
	retryTime time.Time
}

type sale struct {
	hash common.Hash
	// isReportedFinal means that no further event will come, so the sale waits until it is booked.
	isReportedFinal bool
}

func (t *till) loadConfigChanges() error {
	contents, err := os.ReadFile(t.changesPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var changes []client.ConfigChange
	if err := json.Unmarshal(contents, &changes); err != nil {
		return fmt.Errorf("%s: %w", t.changesPath, err)
	}
	return t.verifier.LearnConfigChanges(changes)
}

func (t *till) storeConfigChanges() error {
	contents, err := json.Marshal(t.verifier.GetConfigChanges())
	if err != nil {
		return err
	}
	return writeFileDurably(t.changesPath, contents)
}

// handleEvent reports whether every sale up to event is dealt with, so that its cursor may be stored.
func (t *till) handleEvent(ctx context.Context, event client.Event) (isComplete bool, err error) {
	var due []sale
	if len(t.unproven) > 0 && time.Now().After(t.retryTime) {
		due, t.unproven = []sale{t.unproven[0]}, t.unproven[1:]
	}
	switch payment := event.Payment; {
	case event.Void != nil:
		_, err = fmt.Fprintf(t.output, "void: recheck the sales from block %d, index %d on\n", event.Void.BlockNumber, event.Void.TransactionIndex)
	case payment == nil || !t.isSale(payment):
	case payment.Status == client.StatusVoid:
		_, err = fmt.Fprintf(t.output, "void: %s will be sequenced again or rejected; do not ask for a second payment\n", payment.Hash)
	default:
		// A payment can become final without a preconfirmation, so either event may be the one that releases the goods.
		due = append(due, sale{hash: payment.Hash, isReportedFinal: payment.Status == client.StatusFinal})
	}
	if err != nil {
		return false, err
	}
	for _, next := range due {
		if isDone, err := t.handleSale(ctx, next); err != nil {
			return false, err
		} else if !isDone {
			if t.retryTime = time.Now().Add(proofRetryDelay); !slices.Contains(t.unproven, next) {
				t.unproven = append(t.unproven, next)
			}
		}
	}
	return len(t.unproven) == 0, nil
}

// isSale reports whether payment has a transfer of the native asset to the merchant.
func (t *till) isSale(payment *client.Payment) bool {
	return slices.ContainsFunc(payment.ListTransfers(), func(transfer client.PaymentTransfer) bool {
		return transfer.To == t.merchant && transfer.Asset == client.NativeAsset && transfer.From != client.HoldsAddress
	})
}

func (t *till) handleSale(ctx context.Context, reported sale) (isDone bool, err error) {
	releasedPath := t.getReleasedPath(reported.hash)
	if isRecorded(releasedPath+bookedSuffix) || isRecorded(releasedPath) && !reported.isReportedFinal {
		return true, nil
	}
	changeCount := len(t.verifier.GetConfigChanges())
	proven, proofError := t.provePayment(ctx, reported.hash)
	if len(t.verifier.GetConfigChanges()) != changeCount {
		if err := t.storeConfigChanges(); err != nil {
			return false, err
		}
	}
	if proofError != nil {
		fmt.Fprintf(t.output, "unproven: %s; wait for its proof (%v)\n", reported.hash, proofError)
		// A payment that was voided gets another event if it is sequenced again.
		return errors.Is(proofError, client.ErrNoProof) && !reported.isReportedFinal, ctx.Err()
	}
	if !t.isSale(proven) {
		fmt.Fprintf(t.output, "unproven: %s; keep the goods (it pays another address)\n", reported.hash)
		return true, nil
	}
	isBooked, err := t.releaseAndBook(proven)
	return err == nil && (isBooked || !reported.isReportedFinal), err
}

func (t *till) getReleasedPath(hash common.Hash) string {
	return filepath.Join(t.salesDirectory, hash.Hex())
}

func (t *till) releaseAndBook(proven *client.Payment) (isBooked bool, err error) {
	releasedPath := t.getReleasedPath(proven.Hash)
	// A split has no Value of its own.
	proven.Value = proven.ComputeReceived(t.merchant, client.NativeAsset)
	if !isPresent(releasedPath) {
		mustWait, err := t.checkTwin(proven, releasedPath)
		if mustWait || err != nil {
			return false, err
		}
	}
	if !isRecorded(releasedPath) {
		line := fmt.Sprintf("%s: %s of %s is verified; release the goods", proven.Status, proven.Hash, proven.Value)
		if proven.Value.Cmp(t.price) < 0 {
			line = fmt.Sprintf(
				"underpaid: %s of %s is below the price of %s; keep the goods", proven.Hash, proven.Value, t.price,
			)
		}
		if err := t.reportOnce(releasedPath, line, proven, "released"); err != nil {
			return false, err
		}
	}
	if proven.Status != client.StatusFinal {
		return false, nil
	}
	line := fmt.Sprintf("final: %s of %s is booked in block %d", proven.Hash, proven.Value, proven.BlockNumber)
	err = t.reportOnce(releasedPath+bookedSuffix, line, proven, "booked")
	return err == nil, err
}

// reportOnce prints line, and records that in the file at path. The file holds the line until it is printed, and is then empty.
// If a crash leaves it in between, nobody knows whether the line was acted on, so the next run asks for a check.
func (t *till) reportOnce(path, line string, payment *client.Payment, action string) error {
	_, err := os.Stat(path)
	wasInterrupted := err == nil
	if wasInterrupted && payment.Value.Cmp(t.price) >= 0 {
		line = fmt.Sprintf("interrupted: %s of %s is paid; check whether it was %s", payment.Hash, payment.Value, action)
	} else if err := writeFileDurably(path, []byte(line)); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(t.output, line); err != nil {
		if wasInterrupted {
			return err
		}
		return errors.Join(err, os.Remove(path))
	}
	return os.Truncate(path, 0)
}

func (t *till) provePayment(ctx context.Context, hash common.Hash) (*client.Payment, error) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	proven, _, err := t.chain.ProvePayment(ctx, t.verifier, hash)
	return proven, err
}

func isRecorded(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() == 0
}
