package devnet

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// Defaults of a new devnet. The first gateway's API is on the base port.
const (
	DefaultWalletCount  = 2_000_000
	DefaultBasePort     = 8545
	DefaultBrokerCount  = 5
	DefaultGatewayCount = 12
	maxWalletCount      = 1_000_000_000
)

// settings are the choices that a devnet directory keeps between runs.
type settings struct {
	WalletCount int `json:"wallets"`
	// BalancesDigest identifies the rows of the --alloc file. It is empty without one.
	BalancesDigest string `json:"allocDigest"`
	ProducerCount  int    `json:"producers"`
	BrokerCount    int    `json:"brokers"`
	GatewayCount   int    `json:"gateways"`
	VerifierCount  int    `json:"verifiers,omitempty"`
	// LightGatewayCount is the number of the last gateways that have no ledger.
	LightGatewayCount int    `json:"lightGateways,omitempty"`
	BasePort          int    `json:"basePort"`
	IsPrivate         bool   `json:"private,omitempty"`
	HistoryURL        string `json:"historyUrl,omitempty"`
	RetentionBlocks   uint64 `json:"retentionBlocks,omitempty"`
	// MaxRoundTripMilliseconds and LeaderPriorities are those of the genesis.
	MaxRoundTripMilliseconds uint64   `json:"maxRoundTripMilliseconds,omitempty"`
	LeaderPriorities         []uint64 `json:"leaderPriorities,omitempty"`
}

func digestBalances(rows []allocation.Row) string {
	digest := sha256.New()
	for index := range rows {
		balance := rows[index].Balance.Bytes32()
		digest.Write(rows[index].Address[:])
		digest.Write(balance[:])
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// readSavedSettings returns the settings of the chain in directory, or nil if it has no chain yet.
// It removes what an interrupted creation left behind, and refuses a cluster that is not a devnet's.
func readSavedSettings(directory string) (*settings, error) {
	// Earlier releases saved no number of producers.
	saved := &settings{ProducerCount: membership.DefaultSize}
	if err := readJSON(filepath.Join(directory, settingsName), saved); errors.Is(err, fs.ErrNotExist) {
		return nil, provision.CheckAbsent(directory)
	} else if err != nil {
		return nil, err
	}
	_, err := os.Stat(filepath.Join(directory, provision.GenesisName))
	if !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if _, err := os.Stat(filepath.Join(directory, logsName)); err == nil {
		return nil, fmt.Errorf("the devnet in %s has run before, but its %s is missing", directory, provision.GenesisName)
	}
	return nil, provision.RemoveCluster(directory)
}

// resolveSettings merges options over saved, or over the defaults if saved is nil.
func resolveSettings(options *Options, saved *settings, rows []allocation.Row) (settings, error) {
	chosen := settings{
		WalletCount: DefaultWalletCount, ProducerCount: membership.DefaultSize, BrokerCount: DefaultBrokerCount,
		GatewayCount: DefaultGatewayCount, BasePort: DefaultBasePort,
	}
	if options.ProducerCount != nil {
		if err := membership.CheckOfferedSize(*options.ProducerCount); err != nil {
			return chosen, fmt.Errorf("--producers %w", err)
		}
	}
	if saved != nil {
		chosen = *saved
	}
	for _, flag := range []struct {
		name             string
		given, value     *int
		minimum, maximum int
		isInGenesis      bool
	}{
		{"--wallets", options.WalletCount, &chosen.WalletCount, 0, maxWalletCount, true},
		{"--producers", options.ProducerCount, &chosen.ProducerCount,
			membership.DefaultSize, membership.LargeSize, true},
		{"--brokers", options.BrokerCount, &chosen.BrokerCount, 1, chain.MaxBrokerCount, true},
		{"--gateways", options.GatewayCount, &chosen.GatewayCount, 1, PortCount, false},
		{"--light-gateways", options.LightGatewayCount, &chosen.LightGatewayCount, 0, PortCount, false},
		{"--verifiers", options.VerifierCount, &chosen.VerifierCount, 0, PortCount, false},
		{"--base-port", options.BasePort, &chosen.BasePort, 1, math.MaxUint16 - PortCount + 1, false},
	} {
		switch {
		case flag.given == nil:
		case *flag.given < flag.minimum || *flag.given > flag.maximum:
			return chosen, fmt.Errorf("%s is %d, expected %d to %d", flag.name, *flag.given, flag.minimum, flag.maximum)
		case saved != nil && flag.isInGenesis && *flag.given != *flag.value:
			return chosen, fmt.Errorf("%s is %d, but the chain in %s was created with %d; omit the flag to resume it, or choose another --dir",
				flag.name, *flag.given, options.Directory, *flag.value)
		default:
			*flag.value = *flag.given
		}
	}
	if chosen.LightGatewayCount >= chosen.GatewayCount {
		return chosen, fmt.Errorf("--light-gateways is %d, expected fewer than the %d gateways, so that one has a ledger",
			chosen.LightGatewayCount, chosen.GatewayCount)
	}
	if options.HistoryURL != "" {
		if _, err := objectstore.Open(options.HistoryURL); err != nil {
			return chosen, fmt.Errorf("--history-url: %w", err)
		}
		chosen.HistoryURL = options.HistoryURL
	}
	if options.RetentionBlocks != nil {
		chosen.RetentionBlocks = *options.RetentionBlocks
	}
	if options.IsPrivate != nil {
		chosen.IsPrivate = *options.IsPrivate
	}
	if options.BalancesFile != "" {
		chosen.BalancesDigest = digestBalances(rows)
		if saved != nil && chosen.BalancesDigest != saved.BalancesDigest {
			return chosen, fmt.Errorf("--alloc %s differs from the opening balances of the chain in %s; omit the flag to resume it, or choose another --dir",
				options.BalancesFile, options.Directory)
		}
	}
	if err := chosen.resolveDistance(options); err != nil {
		return chosen, err
	}
	if saved != nil && !chosen.hasSameDistance(saved) {
		return chosen, fmt.Errorf("--max-round-trip or --leader-priority differs from the genesis in %s; "+
			"omit the flag and use \"zanzibar change propose\", or choose another --dir", options.Directory)
	}
	return chosen, nil
}

func (s *settings) resolveDistance(options *Options) (err error) {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, s.ProducerCount)
	if options.MaxRoundTrip != nil {
		s.MaxRoundTripMilliseconds, err = chain.ConvertMaxRoundTrip(*options.MaxRoundTrip)
		if err := cmp.Or(err, genesis.CheckMaxRoundTrip(s.MaxRoundTripMilliseconds)); err != nil {
			return fmt.Errorf("--max-round-trip %w", err)
		}
	}
	if options.LeaderPriorities != nil {
		if _, err := genesis.EncodeLeaderPriorities(options.LeaderPriorities); err != nil {
			return fmt.Errorf("--leader-priority %w", err)
		}
		s.LeaderPriorities = options.LeaderPriorities
	}
	return nil
}

func (s *settings) hasSameDistance(other *settings) bool {
	return s.MaxRoundTripMilliseconds == other.MaxRoundTripMilliseconds &&
		slices.Equal(s.LeaderPriorities, other.LeaderPriorities)
}
