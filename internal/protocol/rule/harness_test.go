package rule_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	openingBalance = 1 << 50
	startTime      = 1_800_000_000
	fundedCount    = 5
)

var (
	authority, alice, bob = getAccount(0), getAccount(1), getAccount(2)
	native, dollar        = common.Address{}, effects.GetAssetAddress(1)
)

func getAccount(index int) common.Address {
	return common.BytesToAddress(crypto.Keccak256(big.NewInt(int64(index)).Bytes()))
}

func isAnyAddress(common.Address) bool { return true }

// testChain runs the rule on a real ledger, which also shows that the ledger accepts its effects. The base fee is 1.
type testChain struct {
	t       testing.TB
	genesis *chain.Genesis
	ledger  *ledger.Ledger
	// header is that of the open block.
	header chain.EntryHeader
	serial uint64
}

func newTestChain(t testing.TB, adjust func(*chain.Genesis)) *testChain {
	genesis := chain.NewDefaultGenesis()
	genesis.BaseFee, genesis.Authority, genesis.HasExactBlooms = 1, authority, true
	if adjust != nil {
		adjust(genesis)
	}
	c := &testChain{t: t, genesis: genesis, ledger: ledger.New(genesis)}
	for index := range fundedCount {
		require.NoError(t, c.ledger.Fund(getAccount(index), uint256.NewInt(openingBalance)))
	}
	c.header = chain.EntryHeader{Kind: chain.KindBatch, ProtocolVersion: genesis.ProtocolVersion, Members: 7}
	c.advanceTime(startTime)
	return c
}

// advanceTime opens the next block.
func (c *testChain) advanceTime(seconds uint64) {
	c.header.Block++
	c.header.Timestamp += seconds
	c.ledger.SelectBlock(&c.header)
}

func (c *testChain) GetAccount(address common.Address) (uint256.Int, uint64) {
	account, _ := c.ledger.GetAccount(address, c.ledger.Checkpoint())
	return account.Balance, account.Nonce
}

func (c *testChain) GetRecord(key effects.Key) effects.Record {
	record, _ := c.ledger.GetRecord(key, c.ledger.Checkpoint())
	return record
}

func (c *testChain) getBlock() rule.Block {
	return rule.NewBlock(c.ledger.GetSchedule(), c.header.Block, c.header.Timestamp)
}

func getABI(address common.Address) *abi.ABI {
	abis := map[common.Address]*abi.ABI{
		contract.AuthorityAddress: contract.Authority, contract.HoldsAddress: contract.Holds,
		contract.NoncesAddress: contract.Nonces,
	}
	if abis[address] != nil {
		return abis[address]
	}
	return contract.Asset
}

// newCall takes an int for a uint256.
func newCall(to common.Address, function string, arguments ...any) envelope.Call {
	for index, argument := range arguments {
		if integer, isInteger := argument.(int); isInteger {
			arguments[index] = big.NewInt(int64(integer))
		}
	}
	input, err := getABI(to).Pack(function, arguments...)
	if err != nil {
		panic(err)
	}
	return envelope.Call{To: to, Input: input}
}

func newTransfer(to common.Address, value int) envelope.Call {
	return envelope.Call{To: to, Value: uint256.Int{uint64(value)}}
}

// read returns the decoded results of a view.
func (c *testChain) read(to common.Address, function string, arguments ...any) []any {
	output, err := rule.Call(c, c.getBlock(), common.Address{}, newCall(to, function, arguments...), isAnyAddress)
	require.NoError(c.t, err)
	results, err := getABI(to).Unpack(function, output)
	require.NoError(c.t, err)
	return results
}

func (c *testChain) readInteger(to common.Address, function string, arguments ...any) int {
	return int(c.read(to, function, arguments...)[0].(*big.Int).Int64())
}

func (c *testChain) getBalance(asset, owner common.Address) int {
	if asset != native {
		return c.readInteger(asset, "balanceOf", owner)
	}
	balance, _ := c.GetAccount(owner)
	return int(balance.Uint64())
}

// parseEnvelope returns content with signatures that are only well-formed, and unique.
func (c *testChain) parseEnvelope(sender, feePayer common.Address, content envelope.Envelope) *chain.Payment {
	c.serial++
	content.ChainID, content.MaxFee, content.Gas = c.genesis.ChainID, uint256.Int{1}, chain.ComputeEnvelopeGas(&content)
	signature := append(new(uint256.Int).SetUint64(c.serial).PaddedBytes(32), common.Hash{1}.Bytes()...)
	content.SenderSignature = append(signature[:64:64], envelope.SenderVOffset)
	if content.IsSponsored = feePayer != sender; content.IsSponsored {
		content.FeePayerSignature = append(signature[:64:64], 0)
	}
	payment, err := chain.ParsePayment(c.genesis, content.Encode())
	require.NoError(c.t, err)
	payment.SetSigners(sender, feePayer)
	return payment
}

// parseLegacy returns a payment of type 0 with one call.
func (c *testChain) parseLegacy(sender common.Address, nonce uint64, call envelope.Call) *chain.Payment {
	c.serial++
	payment, err := chain.ParsePayment(c.genesis, chain.MustEncodeRLP([]any{
		nonce,
		uint64(1),
		uint64(1 << 24),
		call.To,
		&call.Value,
		call.Input,
		35 + 2*c.genesis.ChainID,
		c.serial,
		uint64(1),
	}))
	require.NoError(c.t, err)
	payment.Sender = sender
	return payment
}

// send executes an envelope with the account nonce of sender.
func (c *testChain) send(sender common.Address, calls ...envelope.Call) (*chain.Payment, error) {
	_, nonce := c.GetAccount(sender)
	payment := c.parseEnvelope(sender, sender, envelope.Envelope{Calls: calls, Nonce: nonce})
	return payment, c.ledger.Execute(payment)
}

func (c *testChain) mustSend(sender common.Address, calls ...envelope.Call) *chain.Payment {
	c.t.Helper()
	payment, err := c.send(sender, calls...)
	require.NoError(c.t, err)
	return payment
}

// createDollar creates the first asset, whose issuer is alice, and gives her amount.
func (c *testChain) createDollar(amount int) {
	c.mustSend(authority, newCall(contract.AuthorityAddress, "createAsset", "Dollar", "USD", uint8(6), alice))
	c.mustSend(alice, newCall(dollar, "mint", alice, amount))
}
