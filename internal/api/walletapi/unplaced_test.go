package walletapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// signEnvelope returns an envelope of sender as a producer's unresolved batch gives it. receiver may pay its fee.
func (n *testNode) signEnvelope(isSponsored bool, calls ...envelope.Call) *chain.Payment {
	genesis := n.network.Genesis
	content := envelope.Envelope{
		ChainID: genesis.ChainID, MaxFee: uint256.Int{genesis.BaseFee}, Calls: calls, IsSponsored: isSponsored,
	}
	content.Gas = chain.ComputeEnvelopeGas(&content)
	var err error
	content.SenderSignature, err = crypto.Sign(content.ComputeSenderDigest().Bytes(), allocation.DeriveDevnetKey(0))
	require.NoError(n.t, err)
	content.SenderSignature[crypto.RecoveryIDOffset] += envelope.SenderVOffset
	if isSponsored {
		digest := content.ComputeFeePayerDigest(sender)
		content.FeePayerSignature, err = crypto.Sign(digest[:], allocation.DeriveDevnetKey(1))
		require.NoError(n.t, err)
	}
	payment, err := chain.ParsePayment(genesis, content.Encode())
	require.NoError(n.t, err)
	payment.Sender = sender
	return payment
}

func TestEachPartyReadsAPaymentThatHasNoPosition(t *testing.T) {
	node, ofReceiver := startPrivateNode(t, chainfixture.NewNetwork(1))
	stranger := common.Address{0xab, 0xcd, 0xef, 0x12}
	toStranger := envelope.Call{To: stranger, Value: uint256.Int{7}}
	transfer, err := contract.Asset.Pack("transfer", receiver, big.NewInt(5))
	require.NoError(t, err)
	legacy := &types.LegacyTx{GasPrice: toBig(node.network.Genesis.BaseFee), Gas: 100_000, To: &firstEmitter, Data: transfer}
	for name, test := range map[string]struct {
		payment *chain.Payment
		to      common.Address
		value   string
	}{
		"second call":       {node.signEnvelope(false, toStranger, envelope.Call{To: receiver, Value: uint256.Int{5}}), receiver, "0x5"},
		"asset in envelope": {node.signEnvelope(false, toStranger, envelope.Call{To: firstEmitter, Input: transfer}), firstEmitter, "0x0"},
		"asset in type 0":   {node.signPayment(legacy), firstEmitter, "0x0"},
		"sponsor":           {node.signEnvelope(true, toStranger), sender, "0x0"},
	} {
		node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusAccepted, Unplaced: test.payment, HasQuorum: true})
		transaction := callMethod(t, ofReceiver, "eth_getTransactionByHash", test.payment.Hash)
		require.Equal(t, test.to, common.HexToAddress(transaction.Get("to").Str), name)
		require.Equal(t, test.value, transaction.Get("value").Str, name)
		require.NotContains(t, transaction.Raw, "abcdef12", name)
		require.Equal(t, "null", callMethod(t, ofReceiver, "eth_getTransactionReceipt", test.payment.Hash).Raw, name)
	}
	foreign := node.signEnvelope(false, toStranger, toStranger)
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusAccepted, Unplaced: foreign, HasQuorum: true})
	requireError(t, ofReceiver.Call(nil, "eth_getTransactionByHash", foreign.Hash), jsonrpc.CodeUnauthorized, "token")
}

func TestStatusHasTheHeightAndTheTimestampOfOneView(t *testing.T) {
	node := startTestNode(t)
	older := node.branch.Seal()
	node.branch.SealUntil(older.Block + 5)
	node.publish()
	record := &chainview.PaymentRecord{Status: chainview.StatusAccepted, HasQuorum: true}
	record.FinalHeight = older.Block
	record.FinalTimestamp = older.Seal().Header.Time
	require.NotEqual(t, record.FinalTimestamp, node.branch.Head().Seal().Header.Time)
	node.peerRecord.Store(record)
	status := node.call("zanzibar_getTransactionStatus", common.Hash{1})
	require.Equal(t, hexutil.EncodeUint64(record.FinalHeight), status.Get("finalHeight").Str)
	require.Equal(t, hexutil.EncodeUint64(record.FinalTimestamp), status.Get("finalTimestamp").Str)
}
