package chain

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func TestBaseFeeOfZeroNeedsAMinimumBalance(t *testing.T) {
	genesis := newTestGenesis()
	initial := Schedule{Genesis: genesis}
	_, err := extendSchedule(initial, 20, SettingBaseFee, EncodeInteger(0))
	require.ErrorContains(t, err, "needs a minimum balance")
	_, err = extendSchedule(initial, 20, SettingMinimumBalance, make([]byte, 32))
	require.ErrorContains(t, err, "expected at least 1")

	guarded, err := extendSchedule(initial, 20, SettingMinimumBalance, common.Hash{31: 5}.Bytes())
	require.NoError(t, err)
	_, err = extendSchedule(guarded, 19, SettingBaseFee, EncodeInteger(0))
	require.ErrorContains(t, err, "block 19 has none")
	free, err := extendSchedule(guarded, 20, SettingBaseFee, EncodeInteger(0))
	require.NoError(t, err)
	require.Equal(t, uint256.Int{5}, free.GetMinimumBalance(20))

	genesis.BaseFee = 0
	require.ErrorContains(t, genesis.Validate(), "needs the field minimumBalance")
	genesis.MinimumBalance = uint256.NewInt(5)
	require.NoError(t, genesis.Validate())
}

func TestGenesisHashCoversThePaymentFields(t *testing.T) {
	hashes := map[common.Hash]bool{}
	for _, modify := range []func(*Genesis){
		func(*Genesis) {},
		func(g *Genesis) { g.Authority = common.Address{1} },
		func(g *Genesis) { g.HasExactBlooms = true },
		func(g *Genesis) { g.MinimumBalance = uint256.NewInt(1) },
	} {
		genesis := newTestGenesis()
		modify(genesis)
		contents, err := json.Marshal(genesis)
		require.NoError(t, err)
		parsed, err := ParseGenesis(contents)
		require.NoError(t, err)
		require.Equal(t, genesis.ComputeHash(), parsed.ComputeHash())
		hashes[parsed.ComputeHash()] = true
	}
	require.Len(t, hashes, 4)
}

func TestAuthorityAndHeaderBloomsFollowTheSchedule(t *testing.T) {
	schedule, err := extendSchedule(Schedule{Genesis: newTestGenesis()}, 20, SettingAuthority, common.Address{1}.Bytes())
	require.NoError(t, err)
	require.Zero(t, schedule.GetAuthority(19))
	require.Equal(t, common.Address{1}, schedule.GetAuthority(20))

	schedule, err = extendSchedule(schedule, 30, SettingExactBlooms, EncodeInteger(1))
	require.NoError(t, err)
	roots := &Roots{Bloom: types.Bloom{1}}
	require.Equal(t, fullBloom, newBlockHeader(schedule, 29, roots).Bloom)
	require.Zero(t, newBlockHeader(schedule, 29, new(Roots)).Bloom)
	require.Equal(t, roots.Bloom, newBlockHeader(schedule, 30, roots).Bloom)
}

// Whoever guesses the logs of a quiet block can compute Roots.Receipts, but not the state.
func TestHeaderWithoutExactBloomsConfirmsNoGuessOfItsLogs(t *testing.T) {
	schedule, err := extendSchedule(Schedule{Genesis: newTestGenesis()}, 30, SettingExactBlooms, EncodeInteger(1))
	require.NoError(t, err)
	roots := Roots{Receipts: common.Hash{1}, Bloom: types.Bloom{1}, State: Lattice{1}}
	otherLogs, otherState, withoutLogs := roots, roots, roots
	otherLogs.Receipts[0]++
	otherState.State[0]++
	withoutLogs.Bloom = types.Bloom{}
	salted := newBlockHeader(schedule, 29, &roots).ReceiptHash
	require.NotEqual(t, roots.Receipts, salted)
	require.NotEqual(t, salted, newBlockHeader(schedule, 29, &otherLogs).ReceiptHash)
	require.NotEqual(t, salted, newBlockHeader(schedule, 29, &otherState).ReceiptHash)
	require.Equal(t, roots.Receipts, newBlockHeader(schedule, 29, &withoutLogs).ReceiptHash)
	require.Equal(t, roots.Receipts, newBlockHeader(schedule, 30, &roots).ReceiptHash)
}
