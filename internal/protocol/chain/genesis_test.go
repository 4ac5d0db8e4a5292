package chain

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

func getProducerSeed(index byte) [ed25519.SeedSize]byte { return [ed25519.SeedSize]byte{'p', index} }
func getBrokerSeed(index byte) [ed25519.SeedSize]byte   { return [ed25519.SeedSize]byte{'b', index} }

func derivePublicKey(seed [ed25519.SeedSize]byte) PublicKey {
	return PublicKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

func newTestGenesis() *Genesis {
	genesis := NewDefaultGenesis()
	genesis.SetProtocolVersion(ProtocolVersion1)
	for index := range byte(membership.DefaultSize) {
		genesis.ProducerKeys = append(genesis.ProducerKeys, derivePublicKey(getProducerSeed(index)))
	}
	for index := range byte(5) {
		genesis.BrokerKeys = append(genesis.BrokerKeys, derivePublicKey(getBrokerSeed(index)))
	}
	return genesis
}

func mustEncodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func TestGenesisRoundTrip(t *testing.T) {
	expected := newTestGenesis()
	expected.TotalSupply.SetAllOne()
	actual, err := ParseGenesis(mustEncodeJSON(t, expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestGenesisHashAndValidationCoverEveryField(t *testing.T) {
	validHash := newTestGenesis().ComputeHash()
	for field, invalidate := range map[string]func(*Genesis){
		"formatVersion":             func(g *Genesis) { g.FormatVersion = GenesisFormatVersion + 1 },
		"protocolVersion":           func(g *Genesis) { g.SetProtocolVersion(MaxProtocolVersion + 1) },
		"chainId":                   func(g *Genesis) { g.ChainID = 0 },
		"blockIntervalMilliseconds": func(g *Genesis) { g.BlockIntervalMilliseconds = 99 },
		"turnLength":                func(g *Genesis) { g.TurnLength = 0 },
		"baseFee":                   func(g *Genesis) { g.BaseFee = 0 },
		"blockGasLimit":             func(g *Genesis) { g.BlockGasLimit = MinBlockGasLimit - 1 },
		"blockByteLimit":            func(g *Genesis) { g.BlockByteLimit = MaxBlockByteLimit + 1 },
		"recordByteLimit":           func(g *Genesis) { g.RecordByteLimit = MinRecordByteLimit - 1 },
		"producerKeys":              func(g *Genesis) { g.ProducerKeys = g.ProducerKeys[1:] },
		"brokerKeys":                func(g *Genesis) { g.BrokerKeys = nil },
		"state":                     func(g *Genesis) { g.State = append(g.State, 0) },
	} {
		genesis := newTestGenesis()
		invalidate(genesis)
		_, err := ParseGenesis(mustEncodeJSON(t, genesis))
		require.ErrorContains(t, err, "genesis field "+field)
		require.NotEqual(t, validHash, genesis.ComputeHash(), field)
	}
}

func TestParseGenesisRefusesMalformedFile(t *testing.T) {
	genesis := newTestGenesis()
	valid := mustEncodeJSON(t, genesis)
	genesis.TotalSupply = nil
	for expected, contents := range map[string][]byte{
		"totalSupply is missing": mustEncodeJSON(t, genesis),
		`unknown field "chain"`:  []byte(`{"chain": 1}`),
		"unexpected EOF":         valid[:len(valid)-1],
		"data follows":           slices.Concat(valid, valid),
	} {
		_, err := ParseGenesis(contents)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(mustEncodeJSON(f, newTestGenesis()))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if genesis, err := ParseGenesis(contents); err == nil {
			reparsed, err := ParseGenesis(mustEncodeJSON(t, genesis))
			require.NoError(t, err)
			require.Equal(t, genesis.ComputeHash(), reparsed.ComputeHash())
		}
	})
}

func TestGenesisSchedule(t *testing.T) {
	genesis := newTestGenesis()
	genesis.BlockIntervalMilliseconds, genesis.TurnLength = 250, 2
	require.Equal(t, 250*time.Millisecond, genesis.Interval())
	require.Equal(t, 25*time.Millisecond, genesis.Scale(100*time.Millisecond))
	require.Equal(t, 3, genesis.BrokerQuorum())
	for block, expected := range []uint8{0, 0, 1, 1, 2, 2, 0} {
		require.Equal(t, expected, genesis.Members().GetTurnOwner(uint64(block), genesis.TurnLength))
	}
}

func TestGenesisHasThreeOrFiveProducers(t *testing.T) {
	genesis := newTestGenesis()
	for count := range 9 {
		genesis.ProducerKeys = make([]PublicKey, count)
		genesis.SetProtocolVersion(MaxProtocolVersion)
		require.Equal(t, count == 3 || count == 5, genesis.Validate() == nil, "%d producers", count)
		genesis.SetProtocolVersion(ProtocolVersion1)
		require.Equal(t, count == 3, genesis.Validate() == nil, "%d producers in the first format", count)
	}
}
