package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/jackc/pgx/v5"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// The functions of this file write the columns in the order of schema.sql.

func (e *exporter) copyBlocks(ctx context.Context, transaction pgx.Tx, blocks []*chain.Block) error {
	for _, block := range blocks {
		if block.Number()%e.layout.partitionBlockCount != 0 {
			continue
		}
		_, err := transaction.Exec(ctx, "CALL zanzibar.create_partitions($1, $2)",
			block.Number(), block.Number()+e.layout.partitionBlockCount)
		if err != nil {
			return err
		}
	}
	for _, table := range []struct {
		name        string
		encodeBlock func(*rowWriter, *chain.Block) error
	}{
		{"blocks", encodeBlock},
		{"payments", encodePayments},
		{"transfers", encodeTransfers},
		{"hold_events", encodeHoldEvents},
	} {
		err := copyRows(ctx, transaction, table.name, func(rows *rowWriter) error {
			for _, block := range blocks {
				if err := table.encodeBlock(rows, block); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func getBlockTime(seal *chain.Entry) time.Time {
	return time.Unix(int64(seal.Seal().Header.Time), 0).UTC()
}

func encodeBlock(rows *rowWriter, block *chain.Block) error {
	seal := block.SealEntry()
	header, position := seal.Seal().Header, finalchain.GetPosition(seal)
	transferCount := 0
	for _, payment := range block.Payments() {
		for range payment.Transfers() {
			transferCount++
		}
	}
	rows.addBigint(position.Number)
	rows.addBytes(position.Hash[:])
	rows.addTime(header.Time)
	rows.addBigint(position.Generation)
	rows.addInteger(seal.Count)
	rows.addInteger(uint32(transferCount))
	rows.addBytes(header.Coinbase[:])
	rows.addNumeric(finalchain.ComputeFee(header, header.GasUsed))
	return rows.endRow()
}

func encodePayments(rows *rowWriter, block *chain.Block) error {
	header := block.SealEntry().Seal().Header
	for index, payment := range block.Payments() {
		feePayer := payment.GetFeePayer()
		rows.addBigint(block.Number())
		rows.addInteger(index)
		rows.addBytes(payment.Hash[:])
		rows.addBytes(payment.Sender[:])
		rows.addBytes(feePayer[:])
		rows.addNumeric(finalchain.ComputeFee(header, payment.GetExecutedGas()))
		if err := rows.endRow(); err != nil {
			return err
		}
	}
	return nil
}

func encodeTransfers(rows *rowWriter, block *chain.Block) error {
	for index, payment := range block.Payments() {
		for transferIndex, transfer := range payment.Transfers() {
			rows.addBigint(block.Number())
			rows.addInteger(index)
			rows.addInteger(uint32(transferIndex))
			rows.addBytes(transfer.Asset[:])
			rows.addBytes(transfer.From[:])
			rows.addBytes(transfer.To[:])
			rows.addNumeric(transfer.Value)
			rows.addBytes(transfer.GetMemo(payment.Raw))
			if err := rows.endRow(); err != nil {
				return err
			}
		}
	}
	return nil
}

func encodeHoldEvents(rows *rowWriter, block *chain.Block) error {
	for index, payment := range block.Payments() {
		if payment.Effects == nil {
			continue
		}
		for eventIndex, event := range payment.Effects.Events {
			if event.Address != contract.HoldsAddress {
				continue
			}
			rows.addBigint(block.Number())
			rows.addInteger(index)
			rows.addInteger(uint32(eventIndex))
			if err := encodeHoldEvent(rows, &event); err != nil {
				return err
			}
		}
	}
	return nil
}

// encodeHoldEvent ends a row. Every event has the topics payer, id and payee, and amount among its data.
func encodeHoldEvent(rows *rowWriter, event *effects.Event) error {
	description, err := contract.Holds.EventByID(event.Topics[0])
	if err != nil {
		return permanentError{fmt.Errorf("an event of the holds address needs a newer release: %w", err)}
	}
	arguments := map[string]uint256.Int{}
	for index, argument := range description.Inputs.NonIndexed() {
		arguments[argument.Name] = *new(uint256.Int).SetBytes32(event.Data[index*common.HashLength:])
	}
	rows.addBytes([]byte(description.Name))
	rows.addBytes(common.BytesToAddress(event.Topics[1][:]).Bytes())
	rows.addBytes(event.Topics[2][:])
	rows.addBytes(common.BytesToAddress(event.Topics[3][:]).Bytes())
	rows.addNumeric(arguments["amount"])
	if expiresAt, isAuthorization := arguments["expiresAt"]; isAuthorization {
		asset := arguments["asset"]
		rows.addBytes(common.Address(asset.Bytes20()).Bytes())
		rows.addTime(expiresAt.Uint64())
	} else {
		rows.addNull()
		rows.addNull()
	}
	return rows.endRow()
}

func encodeOpeningBalances(accounts *ledger.Ledger) func(*rowWriter) error {
	return func(rows *rowWriter) error {
		var nativeAsset common.Address
		for index := range accounts.AccountCount() {
			address, account := accounts.GetAccountByIndex(index)
			rows.addBigint(0)
			rows.addBytes(nativeAsset[:])
			rows.addBytes(address[:])
			rows.addNumeric(account.Balance)
			if err := rows.endRow(); err != nil {
				return err
			}
		}
		return nil
	}
}
