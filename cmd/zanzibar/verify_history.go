package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

// auditHistory replays the chain from an object storage, and asks no node.
func (f *verifyFlags) auditHistory(command *cobra.Command, genesis *chain.Genesis) error {
	ctx := command.Context()
	storage, err := coldstore.Open(f.historyURL, genesis)
	if err != nil {
		return fmt.Errorf("--history-url: %w", err)
	}
	accounts, err := f.readOpeningBalances(ctx, storage, genesis)
	if err != nil {
		return err
	}
	defer accounts.Close()
	auditor, err := audit.NewAuditor(genesis, accounts)
	if err != nil {
		return err
	}
	if !command.Flags().Changed("to-block") {
		if f.lastBlock, err = storage.FindHeight(ctx); err != nil {
			return err
		}
	}
	if f.lastBlock == 0 {
		return errors.New("the object storage has no block 1 of this chain")
	}
	// The producers delete the snapshots during a long audit, so they are read first.
	snapshots, err := storage.ReadSnapshotSummaries(ctx, f.lastBlock)
	if err != nil {
		return err
	}
	var finality chain.FinalityCertificate
	fetch := func(ctx context.Context, number uint64) ([]byte, error) {
		block, err := storage.ReadBlock(ctx, number, nil)
		if err != nil {
			return nil, err
		}
		if block.Proofs.Finality.IsComplete() {
			finality = block.Proofs.Finality
		}
		return block.GetEncodedBlock(), nil
	}
	for _, snapshot := range snapshots {
		if err := auditor.Run(ctx, fetch, snapshot.Seal.Block, f.newProgressPrinter(command)); err != nil {
			return err
		}
		if err := auditor.CheckSnapshot(snapshot.Seal, snapshot.Schedule); err != nil {
			return err
		}
	}
	if err := f.runAudit(command, auditor, fetch); err != nil {
		return err
	}
	if !auditor.VerifyFinality(finality) {
		return fmt.Errorf("no valid signatures of a quorum show that the blocks up to %d are final", f.lastBlock)
	}
	printAuditReport(command.OutOrStdout(), auditor.GetReport(), genesis)
	fmt.Fprintf(command.OutOrStdout(), "final: a quorum has signed block %d\n", finality.Block.Number)
	return nil
}

func (f *verifyFlags) readOpeningBalances(
	ctx context.Context, storage *coldstore.Store, genesis *chain.Genesis,
) (accounts *ledger.Ledger, err error) {
	if f.accountsPath != "" {
		return audit.ReadAccounts(f.accountsPath, genesis)
	}
	err = storage.ReadSnapshot(ctx, coldstore.SnapshotID{}, func(stored io.Reader) (err error) {
		accounts, _, err = ledger.ReadSnapshot(stored, genesis)
		return err
	})
	if errors.Is(err, coldstore.ErrAbsent) {
		return nil, fmt.Errorf("the object storage has no opening balances of this genesis: %w", err)
	}
	return accounts, err
}
