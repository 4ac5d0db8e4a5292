package chain

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"
)

const (
	testChainID = 1234
	testBaseFee = 1_000_000_000
)

var (
	testKey      = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("test key")))
	testSender   = crypto.PubkeyToAddress(testKey.PublicKey)
	testReceiver = common.Address{0xaa, 19: 0xbb}
	testSigner   = types.LatestSignerForChainID(big.NewInt(testChainID))
)

func signTransaction(t testing.TB, signer types.Signer, data types.TxData) []byte {
	raw, err := types.MustSignNewTx(testKey, signer, data).MarshalBinary()
	require.NoError(t, err)
	return raw
}

// signTransfer returns a valid EIP-1559 transfer, unless modify makes it invalid.
func signTransfer(t testing.TB, modify func(*types.DynamicFeeTx)) []byte {
	data := &types.DynamicFeeTx{
		ChainID: big.NewInt(testChainID), To: &testReceiver, Value: big.NewInt(1e9), Gas: 21000,
		GasTipCap: big.NewInt(1), GasFeeCap: big.NewInt(testBaseFee),
	}
	if modify != nil {
		modify(data)
	}
	return signTransaction(t, types.LatestSignerForChainID(data.ChainID), data)
}

// generateTransactions returns valid transactions of all supported types, with fields of many sizes.
func generateTransactions(t testing.TB, count int) (transactions [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range count {
		nonce, price := random.Uint64()>>random.IntN(65), big.NewInt(testBaseFee+random.Int64N(5))
		value := new(big.Int).Lsh(big.NewInt(random.Int64N(200)), random.UintN(249))
		memo := make([]byte, random.IntN(1+1<<random.IntN(10)))
		for offset := range memo {
			memo[offset] = byte(random.IntN(3) * 100)
		}
		accessList := make(types.AccessList, random.IntN(3))
		for offset := range accessList {
			accessList[offset].StorageKeys = make([]common.Hash, random.IntN(3))
		}
		transactions = append(transactions, signTransaction(t, testSigner, []types.TxData{
			&types.LegacyTx{Nonce: nonce, GasPrice: price, Gas: 1e6, To: &testReceiver, Value: value, Data: memo},
			&types.AccessListTx{Nonce: nonce, GasPrice: price, Gas: 1e6, To: &testReceiver, Value: value, Data: memo, AccessList: accessList},
			&types.DynamicFeeTx{Nonce: nonce, GasFeeCap: price, Gas: 1e6, To: &testReceiver, Value: value, Data: memo, AccessList: accessList},
		}[index%3]))
	}
	return transactions
}

// replaceElement returns a typed transaction with another encoding of one list element. index counts from the end if negative.
func replaceElement(t testing.TB, raw []byte, index int, encoding []byte) []byte {
	var elements []rlp.RawValue
	require.NoError(t, rlp.DecodeBytes(raw[1:], &elements))
	elements[(index+len(elements))%len(elements)] = encoding
	return append([]byte{raw[0]}, MustEncodeRLP(elements)...)
}

// decodeReference returns go-ethereum's decoding of raw, or nil if Decode must refuse it.
func decodeReference(raw []byte) *types.Transaction {
	transaction := new(types.Transaction)
	if transaction.UnmarshalBinary(raw) != nil || transaction.Type() > types.DynamicFeeTxType || transaction.To() == nil {
		return nil
	}
	v, r, s := transaction.RawSignatureValues()
	integers := []*big.Int{v, r, s, transaction.Value(), transaction.GasTipCap(), transaction.GasFeeCap(), transaction.ChainId()}
	if slices.ContainsFunc(integers, func(integer *big.Int) bool { return integer.BitLen() > 256 }) {
		return nil
	}
	return transaction
}

func computeReferenceGas(transaction *types.Transaction) uint64 {
	tokenCount := 0
	for _, value := range transaction.Data() {
		if tokenCount++; value != 0 {
			tokenCount += 3
		}
	}
	accessList := transaction.AccessList()
	return uint64(21000 + max(4*tokenCount+2400*len(accessList)+1900*accessList.StorageKeys(), 10*tokenCount))
}

// requireReferenceBehavior compares Decode, RecoverSender and ParsePayment with go-ethereum on any input.
func requireReferenceBehavior(t *testing.T, raw []byte) {
	var payment Payment
	genesis, expected := NewDefaultGenesis(), decodeReference(raw)
	parsed, parseErr := ParsePayment(genesis, raw)
	requireSameResultInBatch(t, genesis, raw)
	nonce, hasNonce := PeekNonce(raw)
	if err := payment.Decode(raw); expected == nil {
		require.Error(t, err, "%x", raw)
		require.Error(t, parseErr, "%x", raw)
		return
	}
	reference := Payment{Raw: raw, Hash: expected.Hash(), To: *expected.To(), Nonce: expected.Nonce(), GasUsed: computeReferenceGas(expected)}
	reference.Value.SetFromBig(expected.Value())
	if reference.FeeCap = math.MaxUint64; expected.GasFeeCap().IsUint64() {
		reference.FeeCap = expected.GasFeeCap().Uint64()
	}
	require.True(t, bytes.Equal(expected.Data(), payment.GetMemo()), "%x", raw)
	reference.Memo = payment.Memo
	require.Equal(t, reference, payment)
	require.Equal(t, expected.Type(), payment.Type())
	require.True(t, hasNonce, "%x", raw)
	require.Equal(t, expected.Nonce(), nonce)

	isValid := len(raw) <= MaxPaymentBytes && expected.Nonce() < math.MaxUint64 &&
		expected.Gas() >= reference.GasUsed && expected.GasFeeCapIntCmp(expected.GasTipCap()) >= 0
	if parseErr == nil {
		require.True(t, isValid, "%x", raw)
		require.Equal(t, reference, *parsed)
	}
	sender, err := types.Sender(testSigner, expected)
	if err != nil || !expected.Protected() {
		require.Error(t, payment.RecoverSender(testChainID), "%x", raw)
		return
	}
	require.NoError(t, payment.RecoverSender(testChainID), "%x", raw)
	require.Equal(t, sender, payment.Sender)
	require.Equal(t, isValid, parseErr == nil, "%x: %v", raw, parseErr)
}

func TestValidPaymentsMatchGoEthereum(t *testing.T) {
	for _, raw := range generateTransactions(t, 600) {
		requireReferenceBehavior(t, raw)
		payment, err := ParsePayment(NewDefaultGenesis(), raw)
		require.NoError(t, err)
		require.NoError(t, payment.RecoverSender(testChainID))
		require.Equal(t, testSender, payment.Sender)
	}
}

func TestMutatedPaymentsMatchGoEthereum(t *testing.T) {
	for _, raw := range generateTransactions(t, 6) {
		for offset, original := range raw {
			requireReferenceBehavior(t, raw[:offset])
			for _, value := range []byte{0, 0x80, 0x81, 0xc0, original + 1, original - 1} {
				requireReferenceBehavior(t, slices.Replace(slices.Clone(raw), offset, offset+1, value))
			}
		}
	}
}

func FuzzPaymentMatchesGoEthereum(f *testing.F) {
	for _, raw := range generateTransactions(f, 12) {
		f.Add(raw)
	}
	f.Fuzz(requireReferenceBehavior)
}

func TestParsePaymentErrors(t *testing.T) {
	type transfer = types.DynamicFeeTx
	valid := signTransfer(t, nil)
	legacy := &types.LegacyTx{To: &testReceiver, Gas: 21000, GasPrice: big.NewInt(testBaseFee)}
	_, _, s := decodeReference(valid).RawSignatureValues()
	order := crypto.S256().Params().N
	const invalidSignature = "invalid sender: invalid transaction v, r, s values"
	for _, test := range []struct {
		expected string
		raw      []byte
	}{
		{"typed transaction too short", nil},
		{"oversized data: transaction size 131073, limit 131072", make([]byte, MaxPaymentBytes+1)},
		{"transaction type not supported: type 3", append([]byte{types.BlobTxType}, valid[1:]...)},
		{"transaction type not supported: type 0", append([]byte{0}, signTransaction(t, testSigner, legacy)...)},
		{"rlp: input contains more than one value", append(slices.Clone(valid), 0)},
		{"rlp: input list has too many elements", replaceElement(t, valid, -1, []byte{1, 1})},
		{"rlp: too few elements", replaceElement(t, valid, -1, nil)},
		{"rlp: non-canonical integer format", replaceElement(t, valid, 6, []byte{0x82, 0, 1})},
		{"rlp: non-canonical size information", replaceElement(t, valid, 6, []byte{0x81, 1})},
		{"rlp: value too large for uint256", signTransfer(t, func(tx *transfer) { tx.Value.Lsh(tx.Value, 256) })},
		{"rlp: to has 2 bytes, expected 20", replaceElement(t, valid, 5, []byte{0x82, 1, 1})},
		{"contract creation is not supported", signTransfer(t, func(tx *transfer) { tx.To = nil })},
		{"only replay-protected (EIP-155) transactions allowed over RPC", signTransaction(t, types.HomesteadSigner{}, legacy)},
		{"invalid sender: invalid chain id for signer: have 1 want 1234", signTransaction(t, types.NewEIP155Signer(common.Big1), legacy)},
		{"invalid sender: invalid chain id for signer: have 5 want 1234", signTransfer(t, func(tx *transfer) { tx.ChainID.SetInt64(5) })},
		{invalidSignature, replaceElement(t, valid, -3, []byte{27})},
		{invalidSignature, replaceElement(t, valid, -2, rlp.EmptyString)},
		{invalidSignature, replaceElement(t, valid, -2, MustEncodeRLP(order))},
		{invalidSignature, replaceElement(t, valid, -1, rlp.EmptyString)},
		{invalidSignature, replaceElement(t, valid, -1, MustEncodeRLP(new(big.Int).Sub(order, s)))},
		{"nonce has max value", signTransfer(t, func(tx *transfer) { tx.Nonce = math.MaxUint64 })},
		{"exceeds block gas limit", signTransfer(t, func(tx *transfer) { tx.Gas = 1e10 + 1 })},
		{"intrinsic gas too low: gas 20999, minimum needed 21000", signTransfer(t, func(tx *transfer) { tx.Gas-- })},
		{"insufficient gas for floor data gas cost: gas 21020, minimum needed 21050", signTransfer(t, func(tx *transfer) { tx.Gas, tx.Data = 21020, []byte{0, 1} })},
		{"max priority fee per gas higher than max fee per gas", signTransfer(t, func(tx *transfer) { tx.GasTipCap.SetInt64(testBaseFee + 1) })},
	} {
		_, err := ParseNewPayment(NewDefaultGenesis(), 1e10, test.raw)
		require.ErrorContains(t, err, test.expected)
		requireReferenceBehavior(t, test.raw)
	}
}

func TestRecoverSenderRefusesPointOffCurve(t *testing.T) {
	payment, err := ParsePayment(NewDefaultGenesis(), replaceElement(t, signTransfer(t, nil), -2, []byte{5}))
	require.NoError(t, err)
	require.ErrorIs(t, payment.RecoverSender(testChainID), ErrInvalidSender)
}

func TestLargestPaymentFitsSmallestLimits(t *testing.T) {
	genesis := NewDefaultGenesis()
	genesis.BlockGasLimit = MinBlockGasLimit
	payment, err := ParsePayment(genesis, signTransfer(t, func(tx *types.DynamicFeeTx) {
		tx.Gas, tx.Data = MinBlockGasLimit, bytes.Repeat([]byte{1}, MaxPaymentBytes-120)
	}))
	require.NoError(t, err)
	requireReferenceBehavior(t, payment.Raw)
	require.Less(t, BatchOverheadBytes+RunBytes+HashPrefixBytes+GetBatchRecordBytes(payment), MinRecordByteLimit)
}

func BenchmarkDecode(b *testing.B) {
	raw, payment := signTransfer(b, nil), new(Payment)
	b.ReportAllocs()
	for b.Loop() {
		if err := payment.Decode(raw); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDecodeWithGoEthereum(b *testing.B) {
	raw := signTransfer(b, nil)
	b.ReportAllocs()
	for b.Loop() {
		transaction := new(types.Transaction)
		if err := transaction.UnmarshalBinary(raw); err != nil {
			b.Fatal(err)
		}
		transaction.Hash()
	}
}

func BenchmarkComputeKeccak(b *testing.B) {
	raw := signTransfer(b, nil)
	for b.Loop() {
		ComputeKeccak(raw)
	}
}

func BenchmarkRecoverSender(b *testing.B) {
	payment := Payment{Raw: signTransfer(b, nil)}
	b.ReportAllocs()
	for b.Loop() {
		if err := payment.RecoverSender(testChainID); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDecodeBatchOf256(b *testing.B) {
	payment := new(Payment)
	require.NoError(b, payment.Decode(signTransfer(b, nil)))
	batch := NewBatch(EntryHeader{Kind: KindBatch}, slices.Repeat([]*Payment{payment}, 256), new(Accumulator), NullSigner{})
	b.ReportAllocs()
	for b.Loop() {
		if entry, err := DecodeEntry(batch.Encoded); err != nil || entry.DecodeBody() != nil {
			b.Fatal(err)
		}
	}
}
