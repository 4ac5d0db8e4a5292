package paymenttypes

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// This file writes its inputs and expectations from docs/payment-types.md, with no ABI or constant of the product.

var (
	authorityContract = common.HexToAddress("0x5a5a000000000000000000000000000000000001")
	holdsContract     = common.HexToAddress("0x5a5a000000000000000000000000000000000002")
	zeroAddress       common.Address
)

// encodeWords returns the ABI words of addresses, hashes and integers. A string is one word of text.
func encodeWords(values ...any) (encoded []byte) {
	for _, value := range values {
		var word common.Hash
		switch value := value.(type) {
		case common.Address:
			word = common.BytesToHash(value[:])
		case int:
			word = common.BigToHash(big.NewInt(int64(value)))
		case string:
			copy(word[:], value)
		}
		encoded = append(encoded, word[:]...)
	}
	return encoded
}

func encodeCall(to common.Address, signature string, arguments ...any) client.Call {
	return client.Call{To: to, Input: append(crypto.Keccak256([]byte(signature))[:4], encodeWords(arguments...)...)}
}

// describeLog takes the indexed arguments of an event first, and then the others.
func describeLog(address common.Address, signature string, indexedCount int, arguments ...any) string {
	topics := append(crypto.Keccak256([]byte(signature)), encodeWords(arguments[:indexedCount]...)...)
	return fmt.Sprintf("%x %x %x", address, topics, encodeWords(arguments[indexedCount:]...))
}

func describeTransfer(asset, from, to common.Address, value int64, memo []byte) string {
	return fmt.Sprintf("%d of %x from %x to %x, memo %x", value, asset, from, to, memo)
}

// functionStep is one call with all that it must do.
type functionStep struct {
	name            string
	sender          account
	call            client.Call
	transfers, logs []string
}

func (s functionStep) addLog(address common.Address, signature string, indexedCount int, arguments ...any) functionStep {
	s.logs = append(s.logs, describeLog(address, signature, indexedCount, arguments...))
	return s
}

func (s functionStep) addTransfer(asset, from, to common.Address, value int, memo ...byte) functionStep {
	s.transfers = append(s.transfers, describeTransfer(asset, from, to, int64(value), memo))
	if asset == zeroAddress {
		return s
	}
	return s.addLog(asset, "Transfer(address,address,uint256)", 2, from, to, value)
}

// listFunctionSteps calls every function that changes the state. It leaves alice 660 of asset, and bob nothing.
func listFunctionSteps(asset common.Address, alice, bob account) []functionStep {
	call := func(sender account, to common.Address, signature string, arguments ...any) functionStep {
		return functionStep{name: signature, sender: sender, call: encodeCall(to, signature, arguments...)}
	}
	const authorize = "authorize(bytes32,address,address,uint256,uint64)"
	const authorized = "HoldAuthorized(address,bytes32,address,address,uint256,uint64)"
	a, b, carol, expiresAt := alice.address, bob.address, createAddress(), int(time.Now().Add(time.Hour).Unix())
	return []functionStep{
		call(authority, authorityContract, "createAsset(string,string,uint8,address)",
			128, 192, 2, a, 6, "Dollar", 3, "USD").
			addLog(authorityContract, "AssetCreated(address,string)", 1, asset, 32, 3, "USD"),
		call(alice, asset, "mint(address,uint256)", a, 1000).addTransfer(asset, zeroAddress, a, 1000),
		call(alice, asset, "burn(uint256)", 100).addTransfer(asset, a, zeroAddress, 100),
		call(alice, asset, "transfer(address,uint256)", b, 110).addTransfer(asset, a, b, 110),
		call(alice, asset, "transferWithMemo(address,uint256,bytes32)", b, 70, "order 7").
			addTransfer(asset, a, b, 70, encodeWords("order 7")...).
			addLog(asset, "TransferWithMemo(address,address,uint256,bytes32)", 3, a, b, "order 7", 70),
		call(alice, asset, "approve(address,uint256)", b, 50).
			addLog(asset, "Approval(address,address,uint256)", 2, a, b, 50),
		call(bob, asset, "transferFrom(address,address,uint256)", a, carol, 40).addTransfer(asset, a, carol, 40),
		call(alice, holdsContract, authorize, "ride 1", b, asset, 30, expiresAt).addTransfer(asset, a, holdsContract, 30).
			addLog(holdsContract, authorized, 3, a, "ride 1", b, asset, 30, expiresAt),
		call(bob, holdsContract, "capture(address,bytes32,uint256)", a, "ride 1", 20).
			addTransfer(asset, holdsContract, a, 30).addTransfer(asset, a, b, 20).
			addLog(holdsContract, "HoldCaptured(address,bytes32,address,uint256)", 3, a, "ride 1", b, 20),
		call(alice, holdsContract, authorize, "ride 2", b, zeroAddress, 9, expiresAt).
			addTransfer(zeroAddress, a, holdsContract, 9).
			addLog(holdsContract, authorized, 3, a, "ride 2", b, zeroAddress, 9, expiresAt),
		call(bob, holdsContract, "release(address,bytes32)", a, "ride 2").addTransfer(zeroAddress, holdsContract, a, 9).
			addLog(holdsContract, "HoldReleased(address,bytes32,address,uint256)", 3, a, "ride 2", b, 9),
		call(authority, authorityContract, "freeze(address)", b).addLog(authorityContract, "Frozen(address)", 1, b),
		call(authority, authorityContract, "moveFrozenFunds(address,address,address)", b, carol, asset).
			addTransfer(asset, b, carol, 200).
			addLog(authorityContract, "FrozenFundsMoved(address,address,address,uint256)", 3, b, carol, asset, 200),
		call(authority, authorityContract, "unfreeze(address)", b).addLog(authorityContract, "Unfrozen(address)", 1, b),
	}
}

// sendStep sends the call of step in a transaction of that type, followed by suffix, which a function ignores.
// With a suffix, an envelope first has a native transfer, which the returned step expects.
func (c *cluster) sendStep(t *testing.T, step functionStep, txType byte, suffix string) (functionStep, common.Hash) {
	const gas = 200_000
	ctx, genesis := newContext(t), c.ReadGenesis()
	to, input := &step.call.To, append(step.call.Input, suffix...)
	if txType > types.DynamicFeeTxType {
		calls := []client.Call{{To: *to, Input: input}}
		if suffix != "" {
			first := client.Call{To: authority.address, Value: big.NewInt(1), Input: []byte(suffix)}
			calls = slices.Insert(calls, 0, first)
			step.transfers = slices.Insert(step.transfers, 0,
				describeTransfer(zeroAddress, step.sender.address, first.To, 1, first.Input))
		}
		return step, c.pay(t, step.sender, calls...).Hash
	}
	nonce, err := c.chain.GetNonce(ctx, step.sender.address)
	require.NoError(t, err)
	fee, accessList := new(big.Int).SetUint64(genesis.BaseFee), types.AccessList{{Address: *to}}
	transaction := types.MustSignNewTx(step.sender.key,
		types.LatestSignerForChainID(new(big.Int).SetUint64(genesis.ChainID)), []types.TxData{
			&types.LegacyTx{Nonce: nonce, GasPrice: fee, Gas: gas, To: to, Data: input},
			&types.AccessListTx{Nonce: nonce, GasPrice: fee, Gas: gas, To: to, Data: input, AccessList: accessList},
			&types.DynamicFeeTx{Nonce: nonce, GasFeeCap: fee, Gas: gas, To: to, Data: input},
		}[txType])
	_, err = c.chain.SendAndWait(ctx, transaction)
	require.NoError(t, err, step.name)
	return step, transaction.Hash()
}

// checkStep compares the final receipt and the proof of a payment with step.
func (c *cluster) checkStep(t *testing.T, verifier *client.Verifier, step functionStep, hash common.Hash) {
	ctx := newContext(t)
	_, err := c.chain.WaitForFinal(ctx, hash)
	require.NoError(t, err)
	var receipt struct {
		Logs      []types.Log
		Transfers []struct {
			Asset, From, To common.Address
			Value           hexutil.Uint64
			Memo            hexutil.Bytes
		}
	}
	require.NoError(t, c.chain.Call(ctx, &receipt, "eth_getTransactionReceipt", hash))
	var logs, transfers, provenTransfers []string
	for _, log := range receipt.Logs {
		var topics []byte
		for _, topic := range log.Topics {
			topics = append(topics, topic[:]...)
		}
		logs = append(logs, fmt.Sprintf("%x %x %x", log.Address, topics, log.Data))
	}
	for _, moved := range receipt.Transfers {
		transfers = append(transfers, describeTransfer(moved.Asset, moved.From, moved.To, int64(moved.Value), moved.Memo))
	}
	proven, paymentProof, err := c.chain.ProvePayment(ctx, verifier, hash)
	require.NoError(t, err)
	for _, moved := range proven.Transfers {
		provenTransfers = append(provenTransfers,
			describeTransfer(moved.Asset, moved.From, moved.To, moved.Value.Int64(), moved.Memo))
	}
	assert.Equal(t, step.logs, logs, step.name)
	assert.Equal(t, step.transfers, transfers, step.name)
	assert.Equal(t, step.transfers, provenTransfers, step.name)
	assert.Nil(t, paymentProof.GetTransfers().Transaction, "the block itself must commit to the memo of %s", step.name)
}

func TestEveryFunctionThroughEveryTransactionType(t *testing.T) {
	network := devnettest.Start(t, devnettest.Options{WalletCount: 50, BrokerCount: 3, GatewayCount: 1})
	network.WaitUntilPreconfirming()
	chain, err := client.New(network.ListRPCURLs("gateway"), client.Options{})
	require.NoError(t, err)
	t.Cleanup(chain.Close)
	verifier, err := client.LoadVerifier(network.ReadManifest().GenesisFile)
	require.NoError(t, err)
	c := &cluster{Devnet: network, chain: chain}
	asset := common.HexToAddress("0x20c0000000000000000000000000000000000000")
	sentSteps := map[common.Hash]functionStep{}
	for _, txType := range []byte{0, 1, 2, 0x76} {
		for _, suffix := range []string{"", strings.Repeat("suffix", 20)} {
			asset[common.AddressLength-1]++
			alice, bob := c.takeWallet(), c.takeWallet()
			for _, step := range listFunctionSteps(asset, alice, bob) {
				step.name = fmt.Sprintf("%s in type %#x with %d more bytes", step.name, txType, len(suffix))
				sent, hash := c.sendStep(t, step, txType, suffix)
				sentSteps[hash] = sent
			}
			assert.EqualValues(t, 660, c.getBalance(t, asset, alice.address))
			assert.Zero(t, c.getBalance(t, asset, bob.address))
		}
	}
	for hash, step := range sentSteps {
		c.checkStep(t, verifier, step, hash)
	}
	output, err := c.Run("verify", "--dir", c.Directory)
	require.NoError(t, err, output)
}
