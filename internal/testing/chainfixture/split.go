package chainfixture

import (
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// SplitGas is the gas of a payment of AddSplit.
const SplitGas = 50_000

// AddSplit appends a batch of one payment with explicit effects, on a chain of protocol version 2 or later. The wallet
// feePayer pays its fee. Its bytes are of no type that a node can parse, so only its effects say what it did.
func (b *Branch) AddSplit(sender, feePayer uint64, transfers ...Transfer) *chain.Entry {
	const unknownType = 0x7f
	address := allocation.DeriveDevnetAddress(sender)
	account, _ := b.accounts.GetAccount(address, b.accounts.Checkpoint())
	result := &effects.Effects{
		Sender: address, NextNonce: account.Nonce + 1, FeePayer: allocation.DeriveDevnetAddress(feePayer), GasUsed: SplitGas,
	}
	raw := append([]byte{unknownType}, chain.MustEncodeRLP([]uint64{sender, account.Nonce})...)
	for _, transfer := range transfers {
		var memo effects.Span
		if len(transfer.Memo) > 0 {
			memo = effects.Span{Offset: uint32(len(raw)), Length: uint32(len(transfer.Memo))}
		}
		raw = append(raw, transfer.Memo...)
		result.Transfers = append(result.Transfers, effects.Transfer{
			From:  allocation.DeriveDevnetAddress(transfer.Sender),
			To:    allocation.DeriveDevnetAddress(transfer.Receiver),
			Value: *uint256.NewInt(uint64(transfer.Value)),
			Memo:  memo,
		})
	}
	return b.AddPayments(&chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: address, Effects: result})
}
