package ledger

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// bareAccountCount is enough for the hints, without which tryApplyBareTransfer takes no payment.
const bareAccountCount = uint64(recordsPerPage)

// makeBareTransfer returns a transfer whose signature has the usual length, and is not valid.
func makeBareTransfer(t *testing.T, sender, receiver common.Address, nonce uint64, value *big.Int) *chain.Payment {
	payment, scalar := new(chain.Payment), bytes.Repeat([]byte{1}, common.HashLength)
	fields := []any{nonce, uint64(1 << 60), uint64(21_000), receiver, value, []byte{}, uint64(1), scalar, scalar}
	require.NoError(t, payment.Decode(chain.MustEncodeRLP(fields)))
	payment.Sender = sender
	return payment
}

func TestApplyEntryEqualsExecuteEntryForBareTransfers(t *testing.T) {
	executed, random := newFundedLedger(t, bareAccountCount), rand.New(rand.NewPCG(1, 2))
	applied, nonces := executed.Clone(), map[common.Address]uint64{}
	payments := make([]*chain.Payment, 3000)
	for index := range payments {
		// Some receivers are new, the sender itself or the fee account, which also pays. Some values are 0.
		sender := makeAddress(random.Uint64N(bareAccountCount >> random.IntN(8)))
		if index%100 == 99 {
			sender = executed.genesis.FeeAccount
		}
		receiver := makeAddress(random.Uint64N(2 * bareAccountCount >> random.IntN(8)))
		receiver = []common.Address{receiver, receiver, receiver, sender, executed.genesis.FeeAccount}[random.IntN(5)]
		payments[index] = makeBareTransfer(t, sender, receiver, nonces[sender], big.NewInt(random.Int64N(5)))
		nonces[sender]++
	}
	var previous Version
	for _, entry := range makeUndecodedBlock(t, 1, payments, 200).Entries {
		version, err := applied.ApplyEntry(entry)
		require.NoError(t, err)
		expected, err := executed.ExecuteEntry(entry)
		require.NoError(t, err)
		require.Equal(t, expected, version)
		require.Equal(t, executed.GetChanges(previous, version), applied.GetChanges(previous, version))
		previous = version
	}
}

func TestApplyEntryRefusesAnInvalidBareTransfer(t *testing.T) {
	ledger, sender, receiver := newFundedLedger(t, bareAccountCount), makeAddress(1), makeAddress(2)
	first := makeBareTransfer(t, makeAddress(3), receiver, 0, big.NewInt(1))
	greatestValue := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(1))
	for _, invalid := range []*chain.Payment{
		makeBareTransfer(t, sender, receiver, 1, big.NewInt(1)),
		makeBareTransfer(t, sender, receiver, 0, new(big.Int).SetUint64(openingBalance)),
		makeBareTransfer(t, sender, receiver, 0, greatestValue),
	} {
		_, err := ledger.ApplyEntry(makeUndecodedBlock(t, 1, []*chain.Payment{first, invalid}, 2).Entries[0])
		require.ErrorIs(t, err, ErrInapplicableEffects)
	}
}
