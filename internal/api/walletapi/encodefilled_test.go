package walletapi

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
)

func TestFilledTransactionHasTheMembersOfGoEthereum(t *testing.T) {
	const chainID = 1234
	to, id, value := &common.Address{1}, big.NewInt(chainID), new(big.Int).Lsh(big.NewInt(3), 200)
	accessList := types.AccessList{{Address: common.Address{2}, StorageKeys: []common.Hash{{3}}}}
	for _, content := range []types.TxData{
		&types.LegacyTx{Nonce: 1, Gas: 2, GasPrice: big.NewInt(3), To: to},
		&types.AccessListTx{ChainID: id, GasPrice: value, To: to, Data: []byte{0, 1}, AccessList: accessList},
		&types.DynamicFeeTx{ChainID: id, Nonce: 17, GasTipCap: big.NewInt(4), GasFeeCap: value, To: to, Value: value},
		&types.DynamicFeeTx{ChainID: id, To: to, AccessList: accessList},
	} {
		transaction := types.NewTx(content)
		raw, err := transaction.MarshalBinary()
		require.NoError(t, err)
		encoded, err := transaction.MarshalJSON()
		require.NoError(t, err)
		var members map[string]any
		require.NoError(t, json.Unmarshal(encoded, &members))
		members["chainId"] = hexutil.Uint64(chainID)
		expected, err := json.Marshal(map[string]any{"raw": hexutil.Bytes(raw), "tx": members})
		require.NoError(t, err)

		actual, err := appendFilled(nil, raw, transaction, chainID)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(actual))
	}
}
