package compatibility

import (
	"crypto/ecdsa"
	"encoding/json"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// memoProofsName is the directory of the proofs that a release issued for manifest.MemoPayments.
const memoProofsName = "memo-proofs"

// The wallets of the payments of an asset. The issuer is the authority.
const issuerWallet, holderWallet, memoReceiverWallet = 0, 1, 8

var memoReceiver = allocation.DeriveDevnetAddress(memoReceiverWallet)

// memoPayment is a call of transferWithMemo in a transaction of type 0, 1 or 2.
type memoPayment struct {
	Hash, Memo common.Hash
}

func sendEnvelope(t testing.TB, connection *client.Client, wallet uint64, calls ...client.Call) *client.Receipt {
	signed, err := connection.SignEnvelope(t.Context(), allocation.DeriveDevnetKey(wallet), client.Envelope{Calls: calls})
	require.NoError(t, err)
	result := connection.SendEnvelope(t.Context(), signed)
	require.NoError(t, result.Err)
	return result.Receipt
}

// createAsset returns an asset that holder owns, and the hashes of the payments that made it.
func createAsset(t testing.TB, connection *client.Client, holder common.Address) (common.Address, []common.Hash) {
	issuer := allocation.DeriveDevnetAddress(issuerWallet)
	creation := sendEnvelope(t, connection, issuerWallet, client.NewCreateAssetCall("Test dollar", "TUSD", 2, issuer))
	asset := creation.ListCreatedAssets()[0]
	mint := sendEnvelope(t, connection, issuerWallet, client.NewMintCall(asset, holder, big.NewInt(1_000_000)))
	return asset, []common.Hash{creation.Hash, mint.Hash}
}

// sendPaymentTypes leaves records of most kinds in the state. Its hold expires after the recording.
func sendPaymentTypes(t *testing.T, connection *client.Client, asset common.Address) []common.Hash {
	const spenderWallet = 2
	holder, spender := allocation.DeriveDevnetAddress(holderWallet), allocation.DeriveDevnetAddress(spenderWallet)
	hold := client.Hold{Payee: spender, Asset: asset, Amount: big.NewInt(70), ExpiresAt: time.Now().Add(time.Minute)}
	return []common.Hash{
		sendEnvelope(t, connection, holderWallet,
			client.NewApproveCall(asset, spender, big.NewInt(50)),
			client.NewTransferCall(asset, spender, big.NewInt(5), []byte("asset memo")),
			client.NewTransferCall(client.NativeAsset, spender, big.NewInt(6), []byte("native memo")),
			client.NewAuthorizeCall(common.Hash{1}, hold), client.NewAuthorizeCall(common.Hash{2}, hold)).Hash,
		sendEnvelope(t, connection, spenderWallet,
			client.NewTransferFromCall(asset, holder, spender, big.NewInt(20)),
			client.NewCaptureCall(holder, common.Hash{1}, big.NewInt(30))).Hash,
		sendEnvelope(t, connection, issuerWallet, client.NewFreezeCall(common.Address{0xf0})).Hash,
	}
}

// sendMemoPayments pays memoReceiver with each of the types 0 to 2, and once with bytes after the last argument.
// It returns once the payments are final.
func sendMemoPayments(
	t testing.TB, cluster *devnettest.Devnet, connection *client.Client, key *ecdsa.PrivateKey, asset common.Address,
) (payments []memoPayment) {
	const gas = 100_000
	genesis := cluster.ReadGenesis()
	chainID, fee := new(big.Int).SetUint64(genesis.ChainID), new(big.Int).SetUint64(genesis.BaseFee)
	firstNonce, err := connection.GetNonce(t.Context(), crypto.PubkeyToAddress(key.PublicKey))
	require.NoError(t, err)
	for index := range uint64(4) {
		nonce := firstNonce + index
		memo := common.Hash{'o', 'r', 'd', 'e', 'r', ' ', 'a' + byte(nonce)}
		input := client.NewTransferCall(asset, memoReceiver, big.NewInt(950), memo[:]).Input
		unsigned := []types.TxData{
			&types.LegacyTx{Nonce: nonce, GasPrice: fee, Gas: gas, To: &asset, Data: input},
			&types.AccessListTx{Nonce: nonce, GasPrice: fee, Gas: gas, To: &asset, Data: input},
			&types.DynamicFeeTx{Nonce: nonce, GasFeeCap: fee, Gas: gas, To: &asset, Data: input},
			&types.DynamicFeeTx{
				Nonce: nonce, GasFeeCap: fee, Gas: gas, To: &asset,
				Data: slices.Concat(input, slices.Repeat([]byte("suffix"), 20)),
			},
		}[index]
		transaction := types.MustSignNewTx(key, types.LatestSignerForChainID(chainID), unsigned)
		_, err := connection.SendAndWait(t.Context(), transaction)
		require.NoError(t, err)
		payments = append(payments, memoPayment{Hash: transaction.Hash(), Memo: memo})
	}
	_, err = connection.WaitForFinal(t.Context(), payments[len(payments)-1].Hash)
	require.NoError(t, err)
	return payments
}

func recordMemoProofs(t *testing.T, cluster *devnettest.Devnet, connection *client.Client, payments []memoPayment) {
	for _, payment := range payments {
		for _, method := range []string{"zanzibar_getPreconfirmation", "zanzibar_getPaymentProof"} {
			var proof json.RawMessage
			require.NoError(t, connection.Call(newContext(t), &proof, method, payment.Hash))
			require.NotEqual(t, "null", string(proof))
			writeJSON(t, filepath.Join(cluster.Directory, memoProofsName, payment.Hash.Hex()+"-"+method+".json"), proof)
		}
	}
}
