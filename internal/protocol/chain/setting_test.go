package chain

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func extendSchedule(schedule Schedule, height uint64, setting Setting, value []byte) (Schedule, error) {
	change := schedule.NewChange(height, setting, 0, value)
	for producer := range byte(2) {
		change.Approve(producer, NewSigner(schedule.Genesis, getProducerSeed(producer)))
	}
	return schedule.Extend(change)
}

func TestProtocolVersionRisesAtItsHeightAndNeverFalls(t *testing.T) {
	activated, err := extendSchedule(Schedule{Genesis: newTestGenesis()}, 20, SettingProtocolVersion, EncodeInteger(2))
	require.NoError(t, err)
	require.Equal(t, ProtocolVersion1, activated.GetProtocolVersion(19))
	require.Equal(t, ProtocolVersion2, activated.GetProtocolVersion(20))

	_, err = extendSchedule(activated, 21, SettingProtocolVersion, EncodeInteger(1))
	require.ErrorContains(t, err, "expected at least 2, that of block 20")
	cancelled, err := extendSchedule(activated, 20, SettingProtocolVersion, EncodeInteger(1))
	require.NoError(t, err)
	require.Equal(t, ProtocolVersion1, cancelled.GetProtocolVersion(NewestBlock))
}

func TestLimitsChangeFromProtocolVersion2On(t *testing.T) {
	genesis := newTestGenesis()
	schedule, err := extendSchedule(Schedule{Genesis: genesis}, 20, SettingProtocolVersion, EncodeInteger(2))
	require.NoError(t, err)
	change := schedule.NewChange(40, SettingBlockGasLimit, 0, EncodeInteger(MinBlockGasLimit))
	require.ErrorContains(t, schedule.CheckRecord(change, 19), "needs protocol version 2")
	require.NoError(t, schedule.CheckRecord(change, 20))

	schedule, err = extendSchedule(schedule, 40, SettingBlockGasLimit, EncodeInteger(MinBlockGasLimit))
	require.NoError(t, err)
	require.Equal(t, genesis.BlockGasLimit, newBlockHeader(schedule, 39, new(Roots)).GasLimit)
	require.EqualValues(t, MinBlockGasLimit, newBlockHeader(schedule, 40, new(Roots)).GasLimit)
	require.Equal(t, genesis.BlockGasLimit, schedule.GetGreatestBlockGasLimit())

	for setting, value := range map[Setting]uint64{
		SettingBlockGasLimit: MinBlockGasLimit - 1, SettingBlockByteLimit: MaxBlockByteLimit + 1,
		SettingProtocolVersion: 0,
	} {
		_, err = extendSchedule(schedule, 50, setting, EncodeInteger(value))
		require.ErrorIs(t, err, ErrInvalidConfigChange, setting)
	}
}

func TestVerifiersAcceptALaterSettingUnlessItConcernsSigners(t *testing.T) {
	initial := Schedule{Genesis: newTestGenesis()}
	extended, err := extendSchedule(initial, 20, "laterSetting", []byte{1})
	require.NoError(t, err)
	change := &extended.Changes[0]
	require.ErrorContains(t, initial.CheckRecord(change, 1), "is unknown", "no node records it")
	require.ErrorContains(t, initial.ValidateProposal(change), "is unknown")

	later, err := extendSchedule(initial, 20, SettingProtocolVersion, EncodeInteger(uint64(MaxProtocolVersion)+1))
	require.NoError(t, err)
	require.ErrorIs(t, later.CheckProtocolSupport(), ErrUnsupportedProtocolVersion, "no producer starts with it")
	cancelled, err := extendSchedule(later, 20, SettingProtocolVersion, EncodeInteger(uint64(MaxProtocolVersion)))
	require.NoError(t, err)
	require.NoError(t, cancelled.CheckProtocolSupport())
	for _, setting := range []Setting{"producerSet", "brokerSet", "",
		Setting(strings.Repeat("x", maxSettingNameBytes+1))} {
		_, err = extendSchedule(initial, 20, setting, []byte{1})
		require.ErrorIs(t, err, ErrInvalidConfigChange, setting)
	}
}
