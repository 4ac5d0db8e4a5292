package statuspage

import (
	"cmp"
	"context"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// maxAssetBalanceCount bounds the balances in one Account.
const maxAssetBalanceCount = 1000

// Assets describes the assets of an answer, by their addresses. It lacks one that the node's state lacks.
// It is nil in the answer of a release that names no assets.
type Assets map[string]Asset

// Asset says how to show an amount.
type Asset struct {
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
}

// AssetBalance has a decimal value.
type AssetBalance struct {
	Asset string `json:"asset"`
	Value string `json:"value"`
}

// ledgerReader is the rule.State after one entry. After its first error it returns zero values.
type ledgerReader struct {
	backend chainview.Backend
	after   chain.Position
	block   rule.Block
	err     error
}

// newLedgerReader reads the state after entry, whose newest seal is seal.
func newLedgerReader(backend chainview.Backend, schedule chain.Schedule, entry, seal *chain.Entry) *ledgerReader {
	block := rule.NewBlock(schedule, entry.Block, seal.Seal().Header.Time)
	return &ledgerReader{backend: backend, after: entry.Position(), block: block}
}

// GetAccount implements rule.State.
func (r *ledgerReader) GetAccount(address common.Address) (balance uint256.Int, nonce uint64) {
	var account chainview.Account
	if r.err == nil {
		account, r.err = r.backend.GetAccount(address, r.after)
	}
	return account.Balance, account.Nonce
}

// GetRecord implements rule.State.
func (r *ledgerReader) GetRecord(key effects.Key) (record effects.Record) {
	if r.err == nil {
		record, r.err = r.backend.GetRecord(key, r.after)
	}
	return record
}

func (r *ledgerReader) isFrozen(address common.Address) bool {
	record := r.GetRecord(effects.NewAccountKey(effects.KindFrozen, 0, &address))
	return !record.Value.IsZero()
}

// callAsset returns the result of a function without arguments, or nil if address is no asset.
func (r *ledgerReader) callAsset(address common.Address, function string) any {
	method := contract.Asset.Methods[function]
	isReadable := func(common.Address) bool { return true }
	output, err := rule.Call(r, r.block, common.Address{}, envelope.Call{To: address, Input: method.ID}, isReadable)
	if err != nil || r.err != nil {
		return nil
	}
	values, err := method.Outputs.Unpack(output)
	if err != nil {
		return nil
	}
	return values[0]
}

// listAssetBalances returns the first maxAssetBalanceCount balances that are not 0, and the number of all those.
func (r *ledgerReader) listAssetBalances(ctx context.Context, address common.Address) (_ []AssetBalance, count int) {
	// Assets have consecutive numbers from 1.
	assetCount := sort.Search(rule.MaxAssetCount, func(index int) bool {
		return r.callAsset(effects.GetAssetAddress(uint32(index+1)), "decimals") == nil
	})
	var balances []AssetBalance
	for number := uint32(1); number <= uint32(assetCount) && r.err == nil; number++ {
		record := r.GetRecord(effects.NewAccountKey(effects.KindBalance, number, &address))
		r.err = cmp.Or(r.err, ctx.Err())
		if record.Value.IsZero() {
			continue
		}
		count++
		if count <= maxAssetBalanceCount {
			balances = append(balances, AssetBalance{Asset: effects.GetAssetAddress(number).Hex(), Value: record.Value.Dec()})
		}
	}
	return balances, count
}

func (r *ledgerReader) describeAssets(balances []AssetBalance, payments ...*PaymentDetails) Assets {
	addresses := map[string]bool{}
	for _, balance := range balances {
		addresses[balance.Asset] = true
	}
	for _, payment := range payments {
		for _, transfer := range payment.Transfers {
			addresses[transfer.Asset] = true
		}
		for _, event := range payment.Events {
			addresses[event.Asset] = true
		}
	}
	delete(addresses, "")
	assets := Assets{}
	for address := range addresses {
		symbol, hasSymbol := r.callAsset(common.HexToAddress(address), "symbol").(string)
		decimals, hasDecimals := r.callAsset(common.HexToAddress(address), "decimals").(uint8)
		if hasSymbol && hasDecimals {
			assets[address] = Asset{Symbol: symbol, Decimals: decimals}
		}
	}
	return assets
}
