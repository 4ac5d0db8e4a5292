package effects

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

const testSignedBytes = 300

var (
	testSender   = common.Address{0x51}
	testReceiver = common.Address{0x52}
	testOther    = common.Address{0x53}
	testAsset    = GetAssetAddress(1)
	testKey      = Key{byte(FirstRuleKind), 1}
)

func listExamples() map[string]*Effects {
	five := *uint256.NewInt(5)
	return map[string]*Effects{
		"split with a memo": {
			Sender: testSender, NextNonce: 1, FeePayer: testSender, GasUsed: 42_000,
			Transfers: []Transfer{
				{From: testSender, To: testReceiver, Value: five, Memo: Span{Offset: 290, Length: 10}},
				{From: testSender, To: testOther, Value: *new(uint256.Int).SetAllOne()},
			},
		},
		"sponsored transfer with an expiring nonce": {
			Sender: testSender, FeePayer: testOther, GasUsed: 21_000,
			Transfers: []Transfer{{From: testSender, To: testReceiver, Value: five}},
			Writes:    []Write{{Key: testKey, Record: Record{Value: five, ExpiresAt: 1_800_000_300}}},
			IntentID:  common.Hash{7},
		},
		"transfer of an asset that uses up an allowance": {
			Sender: testSender, NextNonce: 7, FeePayer: testSender, GasUsed: 50_000,
			Transfers:     []Transfer{{From: testOther, To: testReceiver, Asset: testAsset, Value: five}},
			Writes:        []Write{{Key: testKey}},
			FirstLogIndex: 300,
		},
		"mint from the zero address": {
			Sender: testSender, NextNonce: 2, FeePayer: testSender, GasUsed: 50_000,
			Transfers: []Transfer{{To: testReceiver, Asset: testAsset, Value: five}, {From: testSender, To: testOther}},
		},
		"event without a transfer": {
			Sender: testSender, NextNonce: 3, FeePayer: testSender, GasUsed: 30_000,
			Events: []Event{{Address: testAsset, Topics: []common.Hash{{1}, {2}}, Data: []byte{3}}},
		},
	}
}

func TestDecodeReturnsEncodedEffects(t *testing.T) {
	for name, expected := range listExamples() {
		decoded, err := Decode(expected.Encode(), testSender, testSignedBytes)
		require.NoError(t, err, name)
		require.Equal(t, expected, decoded, name)
		require.Len(t, expected.Encode(), expected.CountEncodedBytes(), name)
	}
}

func TestEncodingOmitsSenderAndNativeAsset(t *testing.T) {
	var plain Effects
	transfer := plain.SetPlainTransfer(&testSender, 0, 21_000)
	transfer.To = testReceiver
	transfer.Value.SetUint64(5)
	expected := "00" + "88a401" + "01" + "00" + "01" + "00" + "52" + strings.Repeat("00", 19) + "0105" + "00" + "00"
	require.Equal(t, expected, hex.EncodeToString(plain.Encode()))
}

func TestSetPlainTransferAllocatesNothingAndClearsEarlierEffects(t *testing.T) {
	reused := listExamples()["transfer of an asset that uses up an allowance"]
	require.Zero(t, testing.AllocsPerRun(10, func() { reused.SetPlainTransfer(&testOther, 4, 21_000) }))
	expected := &Effects{
		Sender: testOther, NextNonce: 5, FeePayer: testOther, GasUsed: 21_000, Transfers: []Transfer{{From: testOther}},
	}
	require.Equal(t, expected, reused)
}

func TestDecodeRefusesMalformedEffects(t *testing.T) {
	valid := new(Effects).Encode()
	for message, data := range map[string][]byte{
		"memo is 300":      (&Effects{Transfers: []Transfer{{Memo: Span{Offset: 1, Length: testSignedBytes}}}}).Encode(),
		"key of kind 1":    (&Effects{Writes: []Write{{Key: Key{byte(KindBalance)}}}}).Encode(),
		"topic count is 5": (&Effects{Events: []Event{{Topics: make([]common.Hash, 5)}}}).Encode(),
		"limit 131072":     (&Effects{Events: []Event{{Data: make([]byte, MaxEncodedBytes)}}}).Encode(),
		"1 bytes follow":   append(valid, 0),
		"truncated":        nil,
	} {
		_, err := Decode(data, testSender, testSignedBytes)
		require.ErrorIs(t, err, ErrMalformed, message)
		require.ErrorContains(t, err, message)
	}
}

func TestValuesOfEveryLengthSurviveTheEncoding(t *testing.T) {
	original := &Effects{Sender: testSender, FeePayer: testSender}
	for bitCount := range uint(257) {
		transfer := Transfer{From: testSender, To: common.MaxAddress}
		transfer.Value.SetAllOne().Rsh(&transfer.Value, bitCount)
		original.Transfers = append(original.Transfers, transfer)
	}
	encoded := original.Encode()
	require.Len(t, encoded, original.CountEncodedBytes())
	decoded, err := Decode(encoded, testSender, 0)
	require.NoError(t, err)
	require.Equal(t, original, decoded)
}

func FuzzDecode(f *testing.F) {
	for _, example := range listExamples() {
		f.Add(example.Encode())
	}
	signed := make([]byte, testSignedBytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data, testSender, len(signed))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		for _, transfer := range decoded.Transfers {
			require.Len(t, transfer.Memo.GetBytes(signed), int(transfer.Memo.Length))
		}
		encoded := decoded.Encode()
		for _, example := range listExamples() {
			require.NoError(t, example.Decode(data, testSender, len(signed)))
			require.Equal(t, encoded, example.Encode(), "a reused buffer must keep no field")
		}
		require.LessOrEqual(t, len(encoded), len(data))
		require.Len(t, encoded, decoded.CountEncodedBytes())
		logCount := 0
		for range decoded.Logs(signed) {
			logCount++
		}
		require.Equal(t, decoded.CountLogs(), logCount)
		again, err := Decode(encoded, testSender, len(signed))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
