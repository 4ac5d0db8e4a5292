package audit

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// prefetchedBlocks is the number of blocks that are fetched ahead of the one being checked.
const prefetchedBlocks = 4

// Source returns the RLP encoding of a final block.
type Source func(ctx context.Context, number uint64) ([]byte, error)

// ReadAccounts reads the file of opening balances that a producer's bundle holds.
func ReadAccounts(path string, genesis *chain.Genesis) (*ledger.Ledger, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	accounts, _, err := ledger.ReadSnapshot(bufio.NewReader(file), genesis)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return accounts, nil
}

// Run checks the blocks up to lastBlock and then the resulting state. It calls progress after each block.
func (a *Auditor) Run(ctx context.Context, fetch Source, lastBlock uint64, progress func(Report)) error {
	group, ctx := errgroup.WithContext(ctx)
	blocks, firstBlock := make(chan []byte, prefetchedBlocks), a.parentSeal.Block+1
	group.Go(func() error {
		defer close(blocks)
		for number := firstBlock; number <= lastBlock; number++ {
			encoded, err := fetch(ctx, number)
			if err != nil {
				return fmt.Errorf("fetch block %d: %w", number, err)
			}
			select {
			case blocks <- encoded:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for encoded := range blocks {
			if err := a.CheckBlock(encoded); err != nil {
				return err
			}
			progress(a.GetReport())
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return a.CheckState()
}

// CheckSnapshot checks the seal and the changes of a snapshot of the last checked block. Its caller has compared its
// accounts with that seal.
func (a *Auditor) CheckSnapshot(seal *chain.Entry, schedule chain.Schedule) error {
	if seal.Hash != a.parentSeal.Hash {
		return fmt.Errorf("%w: the snapshot of block %d is of another chain", ErrInvalidChain, seal.Block)
	}
	replayed := a.accounts.GetSchedule()
	if schedule.ComputeHeadHash() != replayed.ComputeHeadHash() {
		return fmt.Errorf("%w: the snapshot of block %d has %d configuration changes, expected the chain's %d",
			ErrInvalidChain, seal.Block, len(schedule.Changes), len(replayed.Changes))
	}
	return nil
}

// VerifyFinality reports whether a quorum has signed certificate, with the keys of the audited chain.
func (a *Auditor) VerifyFinality(certificate chain.FinalityCertificate) bool {
	return chain.FinalityCertificate{Block: certificate.Block}.Merge(certificate.Signatures, a.signatures).IsComplete()
}
