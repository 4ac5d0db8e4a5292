package drive

import (
	"bytes"
	"crypto/ecdsa"
	"math/big"
	"strconv"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	transferGas = 21_000
	// memoByteGas is Prague's calldata floor for a byte that is not zero.
	memoByteGas = 40
)

// getWalletKey omits the public key, which signing does not need and which costs as much as a signature.
func getWalletKey(wallet uint32) *ecdsa.PrivateKey {
	secret := crypto.Keccak256([]byte("zanzibar devnet wallet " + strconv.Itoa(int(wallet))))
	return &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: crypto.S256()}, D: new(big.Int).SetBytes(secret)} //nolint:staticcheck // go-ethereum reads D.
}

var walletAddresses sync.Map

func getWalletAddress(wallet uint32) common.Address {
	if address, isCached := walletAddresses.Load(wallet); isCached {
		return address.(common.Address)
	}
	if wallet >= firstPasskeyWallet {
		_, coordinates := getPasskey(wallet)
		walletAddresses.Store(wallet, common.BytesToAddress(crypto.Keccak256(coordinates)))
		return getWalletAddress(wallet)
	}
	key, err := crypto.ToECDSA(crypto.FromECDSA(getWalletKey(wallet)))
	if err != nil {
		panic(err) // A hash is a valid key with probability 1 - 2^-128.
	}
	address := crypto.PubkeyToAddress(key.PublicKey)
	walletAddresses.Store(wallet, address)
	return address
}

// signPayment returns the encoding of the payment that call describes. Its ID selects one of the three transaction types.
func signPayment(genesis record.Genesis, call *record.Call, memoBytes int) []byte {
	var (
		chainID  = big.NewInt(genesis.ChainID)
		price    = new(big.Int).SetUint64(genesis.BaseFee)
		value    = new(big.Int).SetUint64(uint64(call.ID))
		receiver = getWalletAddress(call.Receiver)
		nonce    = uint64(call.Nonce)
		gas      = uint64(transferGas + memoByteGas*memoBytes)
		memo     = bytes.Repeat([]byte{'m'}, memoBytes)
		data     types.TxData
	)
	switch call.ID % 3 {
	case 0:
		data = &types.LegacyTx{Nonce: nonce, GasPrice: price, Gas: gas, To: &receiver, Value: value, Data: memo}
	case 1:
		data = &types.AccessListTx{ChainID: chainID, Nonce: nonce, GasPrice: price, Gas: gas, To: &receiver, Value: value, Data: memo}
	default:
		data = &types.DynamicFeeTx{ChainID: chainID, Nonce: nonce, GasTipCap: price, GasFeeCap: new(big.Int).Lsh(price, 1), Gas: gas, To: &receiver, Value: value, Data: memo}
	}
	raw, err := types.MustSignNewTx(getWalletKey(call.Sender), types.NewLondonSigner(chainID), data).MarshalBinary()
	if err != nil {
		panic(err) // The fields are all valid.
	}
	return raw
}

// parsePayment returns the ID and the gas limit of an encoded transaction, or zeros if it is not a payment of the audit.
func parsePayment(raw []byte) (id record.PaymentID, gas uint32) {
	if len(raw) > 0 && raw[0] == envelopeType {
		return parseEnvelopeID(raw), 0
	}
	gasFieldIndex := 2
	if len(raw) > 0 && raw[0] <= types.DynamicFeeTxType {
		gasFieldIndex += int(raw[0]) // Type 1 adds the chain ID, and type 2 also the tip.
		raw = raw[1:]
	}
	fields, _, err := rlp.SplitList(raw)
	for index := 0; index < gasFieldIndex && err == nil; index++ {
		_, _, fields, err = rlp.Split(fields)
	}
	gasLimit, fields, gasError := rlp.SplitUint64(fields)
	receiver, fields, receiverError := rlp.SplitString(fields)
	value, _, valueError := rlp.SplitUint64(fields)
	if err != nil || gasError != nil || receiverError != nil || valueError != nil {
		return 0, 0
	} else if gasLimit == 0 && common.BytesToAddress(receiver) == record.HoldsAddress {
		return record.HoldExpiryID, 0
	}
	return record.PaymentID(value), uint32(gasLimit)
}
