package bench

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	maxBatchSize    = 1000
	minZipfExponent = 1.0001
	maxZipfExponent = 10.0
	// maxMemoBytes leaves room for the other fields in a transaction of 128 KiB.
	maxMemoBytes = 127 << 10
	// rampUpStartFactor keeps the first interval between arrivals finite.
	rampUpStartFactor = 0.1
	// Above coalesceRate, sends are grouped by defaultCoalesceInterval unless --coalesce is set.
	coalesceRate            = 10_000
	defaultCoalesceInterval = time.Millisecond
)

// Workload describes the traffic of one run. RegisterFlags documents each field and sets its default.
type Workload struct {
	// RampUpDuration is the time in which the rate rises linearly from rampUpStartFactor times Rate to Rate.
	RampUpDuration time.Duration
	// SurgeFactor multiplies Rate for SurgeDuration from SurgeStart on.
	SurgeFactor               float64
	SurgeStart, SurgeDuration time.Duration

	Rate     float64
	Duration time.Duration
	Seed     uint64

	WalletCount                      int
	ShardIndex, ShardCount           int
	ZipfExponent                     float64
	HotSenderShare, HotReceiverShare float64
	DuplicateShare, ConflictShare    float64
	UnfundedShare                    float64
	MemoBytes                        int
	CallCount                        int
	UsesAsset                        bool

	// CopyFloodCount and UnfundedFloodCount are numbers of connections.
	CopyFloodCount, UnfundedFloodCount int

	BurstCount, BurstMemoBytes int
	BurstInterval              time.Duration

	SendTo           string
	Transport        string
	UsesProvisional  bool
	HasWalletCalls   bool
	BatchSize        int
	CoalesceInterval time.Duration
	// IsSpinning cuts the scheduling lag, because no thread has to wake. It is off because it takes a
	// whole core. Turn it on to measure latencies of a few milliseconds. See journal/load-generator.md.
	IsSpinning       bool
	ConfirmationWait time.Duration
	ResendBudget     float64
	ResendBackoff    time.Duration
	DrainTimeout     time.Duration
	IsSpread         bool
	ProofRate        float64

	ReadFrom                            string
	ReadRate                            float64
	ReadKinds                           string
	OldReadRate                         float64
	MinOldReadAge                       time.Duration
	MeanReadAge                         time.Duration
	ReadConnectionCount                 int
	SubscriptionsPerMerchant            int
	ReaderCount, StallingReaderCount    int
	ReaderProtocol                      string
	MerchantCount, AddressesPerMerchant int
}

// NewWorkload returns the default workload.
func NewWorkload() *Workload {
	workload := new(Workload)
	workload.RegisterFlags(pflag.NewFlagSet("workload", pflag.ContinueOnError))
	return workload
}

// RegisterFlags binds the fields to flags. The keys of a scenario's workload table are these flags.
func (w *Workload) RegisterFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&w.Rate, "rate", 3000, "payments per second from this process, with Poisson arrivals")
	flags.DurationVar(&w.RampUpDuration, "ramp-up", 0, "time in which the rate rises from a tenth of --rate to --rate; its payments count like all others")
	flags.DurationVar(&w.SurgeDuration, "surge", 0, "length of a surge, in which the rate is --surge-factor times --rate")
	flags.DurationVar(&w.SurgeStart, "surge-start", 3*time.Second, "time from the start of the load to the surge")
	flags.Float64Var(&w.SurgeFactor, "surge-factor", 4, "rate of the surge, as a multiple of --rate")
	flags.DurationVar(&w.Duration, "duration", time.Minute, "length of the load")
	flags.Uint64Var(&w.Seed, "seed", 0, "seed of the traffic (default: a fresh one)")
	flags.IntVar(&w.WalletCount, "wallets", 0, "number of devnet wallets to use (default: all that are funded)")
	flags.IntVar(&w.ShardIndex, "shard", 0, "index of this process among --shards; each sends from its own wallets")
	flags.IntVar(&w.ShardCount, "shards", 1, "number of bench processes in the run")
	flags.Float64Var(&w.ZipfExponent, "zipf", 1.1,
		"exponent of the Zipf distribution of senders and receivers, above 1; 0 is uniform")
	flags.BoolVar(&w.IsSpread, "spread", false, "send each payment to the next endpoint, as a load balancer does")
	flags.Float64Var(&w.HotSenderShare, "hot-sender", 0, "share of the payments from one sender, spread over all endpoints")
	flags.Float64Var(&w.HotReceiverShare, "hot-receiver", 0, "share of the payments to one receiver")
	flags.Float64Var(&w.DuplicateShare, "duplicates", 0, "share of the payments that are also sent to a second endpoint")
	flags.Float64Var(&w.ConflictShare, "conflicts", 0, "share of the payments that race another with the same nonce")
	flags.Float64Var(&w.UnfundedShare, "unfunded", 0, "share of the payments that lack funds, and must be refused")
	flags.IntVar(&w.CopyFloodCount, "flood-copies", 0, "WebSockets that flood one node with copies of a payment")
	flags.IntVar(&w.UnfundedFloodCount, "flood-unfunded", 0, "WebSockets that flood one node with unfunded payments")
	flags.IntVar(&w.MemoBytes, "memo-bytes", 0, "size of the memo of every payment")
	flags.IntVar(&w.CallCount, "calls", 0, "send envelopes of this many transfers each, in place of type 2")
	flags.BoolVar(&w.UsesAsset, "asset", false, "transfer a new asset, which devnet wallet 0 creates and mints")
	flags.IntVar(&w.BurstCount, "burst", 0, "large payments in each burst; one more is over the size limit")
	flags.IntVar(&w.BurstMemoBytes, "burst-memo-bytes", 120<<10, "size of the memo of a large payment")
	flags.DurationVar(&w.BurstInterval, "burst-interval", 3*time.Second, "time between bursts")
	flags.StringVar(&w.SendTo, "send-to", "gateways", "nodes that get payments, such as gateway-0..5,producers")
	flags.StringVar(&w.Transport, "transport", "websocket", "websocket or http")
	flags.BoolVar(&w.UsesProvisional, "provisional", false, "send to the path /provisional")
	flags.BoolVar(&w.HasWalletCalls, "wallet-calls", false,
		"pay as viem does, over HTTP at /wallet with a token for each sender: fill, send, then fetch the proof")
	flags.IntVar(&w.BatchSize, "batch", 1, "payments in one JSON-RPC batch, which share a scheduled time")
	flags.DurationVar(&w.CoalesceInterval, "coalesce", 0, "least time between writes, counted in the latency (default: 1ms above 10,000 calls/s)")
	flags.BoolVar(&w.IsSpinning, "spin", false, "busy-wait between sends: less scheduling lag, at the cost of one core")
	flags.DurationVar(&w.ConfirmationWait, "wait", 5*time.Second, "how long a node may hold a call for its confirmation")
	flags.Float64Var(&w.ResendBudget, "resend-budget", 1, "bound on resends per second, as a multiple of --rate")
	flags.DurationVar(&w.ResendBackoff, "resend-backoff", 0, "resend each failed payment alone, after a random delay of up to this (default: in nonce order)")
	flags.DurationVar(&w.DrainTimeout, "drain", 15*time.Second, "how long resends go on after the load")
	flags.Float64Var(&w.ProofRate, "proofs", 200, "preconfirmed payments per second, and as many final ones, whose proofs are fetched and verified")
	flags.StringVar(&w.ReadFrom, "read-from", "gateways", "nodes that serve reads, readers and merchants")
	flags.Float64Var(&w.ReadRate, "reads", 0, "reads per second about recent payments")
	flags.StringVar(&w.ReadKinds, "read-kinds", strings.Join(readKindNames[:], ","), "kinds of --reads, drawn with equal probability")
	flags.Float64Var(&w.OldReadRate, "old-reads", 0, "receipt reads per second, drawn uniformly from the payments that are at least --old-read-age old")
	flags.DurationVar(&w.MinOldReadAge, "old-read-age", 12*time.Second, "least age of the payment of an old read; none is sent before that time")
	flags.DurationVar(&w.MeanReadAge, "read-age", 500*time.Millisecond, "mean age of the payment that a read asks about")
	flags.IntVar(&w.ReadConnectionCount, "read-connections", 0, "connections to each node for the reads (default: 1 WebSocket, or up to 128 over HTTP)")
	flags.IntVar(&w.ReaderCount, "readers", 0, "subscribers of the full sequence stream")
	flags.IntVar(&w.StallingReaderCount, "stalling-readers", 0, "further subscribers that stop reading for 10 s at a time")
	flags.StringVar(&w.ReaderProtocol, "reader-protocol", "json", "json or binary")
	flags.IntVar(&w.MerchantCount, "merchants", 0, "subscribers of the payments to their addresses")
	flags.IntVar(&w.AddressesPerMerchant, "merchant-addresses", 1, "addresses of each merchant, taken from the busiest receivers")
	flags.IntVar(&w.SubscriptionsPerMerchant, "merchant-subscriptions", 1, "subscriptions on a merchant's connection, which split its addresses")
}

// Validate returns an error that names the first flag with a value out of range.
func (w *Workload) Validate() error {
	const million = 1e6
	for _, flag := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"rate", w.Rate, 0.001, 10 * million},
		{"duration (seconds)", w.Duration.Seconds(), 0.001, million},
		{"ramp-up (seconds)", w.RampUpDuration.Seconds(), 0, w.Duration.Seconds()},
		{"surge (seconds)", w.SurgeDuration.Seconds(), 0, million},
		{"surge-start (seconds)", w.SurgeStart.Seconds(), 0, million},
		{"surge-factor", w.SurgeFactor, 1, 1000},
		{"rate times --duration", w.estimatePaymentCount(), 0, math.MaxInt32 / 4},
		{"wallets", float64(w.WalletCount), 0, math.MaxInt32},
		{"shards", float64(w.ShardCount), 1, 1000},
		{"shard", float64(w.ShardIndex), 0, float64(w.ShardCount - 1)},
		{"hot-sender", w.HotSenderShare, 0, 1},
		{"hot-receiver", w.HotReceiverShare, 0, 1},
		{"duplicates", w.DuplicateShare, 0, 1},
		{"conflicts", w.ConflictShare, 0, 1 - w.DuplicateShare},
		{"unfunded", w.UnfundedShare, 0, 1},
		{"flood-copies", float64(w.CopyFloodCount), 0, 10_000},
		{"flood-unfunded", float64(w.UnfundedFloodCount), 0, 10_000},
		{"memo-bytes", float64(w.MemoBytes), 0, maxMemoBytes},
		{"calls", float64(w.CallCount), 0, envelope.MaxCallCount},
		{"burst", float64(w.BurstCount), 0, 10_000},
		{"burst-memo-bytes", float64(w.BurstMemoBytes), 0, maxMemoBytes},
		{"burst-interval (seconds)", w.BurstInterval.Seconds(), 0.01, million},
		{"batch", float64(w.BatchSize), 1, maxBatchSize},
		{"coalesce (seconds)", w.CoalesceInterval.Seconds(), 0, 1},
		{"wait (seconds)", w.ConfirmationWait.Seconds(), 0.001, 30},
		{"resend-budget", w.ResendBudget, 0, 100},
		{"resend-backoff (seconds)", w.ResendBackoff.Seconds(), 0, 3600},
		{"drain (seconds)", w.DrainTimeout.Seconds(), 0, 3600},
		{"proofs", w.ProofRate, 0, million},
		{"reads", w.ReadRate, 0, 10 * million},
		{"old-reads", w.OldReadRate, 0, million},
		{"old-read-age (seconds)", w.MinOldReadAge.Seconds(), 0, million},
		{"reads times --duration", (w.ReadRate + w.OldReadRate) * w.Duration.Seconds(), 0, math.MaxInt32},
		{"read-age (seconds)", w.MeanReadAge.Seconds(), 0, million},
		{"read-connections", float64(w.ReadConnectionCount), 0, 10_000},
		{"readers", float64(w.ReaderCount), 0, million},
		{"stalling-readers", float64(w.StallingReaderCount), 0, million},
		{"merchants", float64(w.MerchantCount), 0, million},
		{"merchant-addresses", float64(w.AddressesPerMerchant), 1, million},
		{"merchant-subscriptions", float64(w.SubscriptionsPerMerchant), 1, float64(w.AddressesPerMerchant)},
	} {
		if !(flag.minimum <= flag.value && flag.value <= flag.maximum) {
			return fmt.Errorf("--%s is %.10g, expected %.10g to %.10g", flag.name, flag.value, flag.minimum, flag.maximum)
		}
	}
	isZipf := minZipfExponent <= w.ZipfExponent && w.ZipfExponent <= maxZipfExponent
	if !isZipf && w.ZipfExponent != 0 {
		return fmt.Errorf("--zipf is %.10g, expected 0 for uniform traffic, or %g to %g",
			w.ZipfExponent, minZipfExponent, maxZipfExponent)
	}
	if w.Transport != "websocket" && w.Transport != "http" {
		return fmt.Errorf("--transport is %q, expected websocket or http", w.Transport)
	}
	if w.ReaderProtocol != "json" && w.ReaderProtocol != "binary" {
		return fmt.Errorf("--reader-protocol is %q, expected json or binary", w.ReaderProtocol)
	}
	_, err := parseReadKinds(w.ReadKinds)
	return cmp.Or(err, w.validateWalletCalls(), w.validatePaymentTypes())
}

// validateWalletCalls refuses traffic that a stock wallet does not send.
func (w *Workload) validateWalletCalls() error {
	for _, flag := range []struct {
		name  string
		isSet bool
	}{
		{"batch", w.BatchSize > 1}, {"provisional", w.UsesProvisional}, {"burst", w.BurstCount > 0},
		{"duplicates", w.DuplicateShare > 0}, {"conflicts", w.ConflictShare > 0}, {"unfunded", w.UnfundedShare > 0},
	} {
		if w.HasWalletCalls && flag.isSet {
			return fmt.Errorf("--wallet-calls excludes --%s, because a stock wallet sends no such traffic", flag.name)
		}
	}
	return nil
}

func (w *Workload) getStreamCount() int {
	return w.ReaderCount + w.StallingReaderCount + w.MerchantCount
}

func (w *Workload) getCoalesceInterval(rate float64) time.Duration {
	if w.CoalesceInterval == 0 && rate > coalesceRate {
		return defaultCoalesceInterval
	}
	return w.CoalesceInterval
}

// describe lists the main settings, and every other that differs from its default.
func (w *Workload) describe() string {
	flags := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	var bound Workload
	bound.RegisterFlags(flags)
	bound = *w
	settings := []string{fmt.Sprintf("--rate %.10g", w.Rate)}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "rate" && flag.Name != "duration" && flag.Value.String() != flag.DefValue {
			settings = append(settings, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return strings.Join(settings, " ")
}

// getRate returns the scheduled payments per second at the time elapsed after the start of the load.
func (w *Workload) getRate(elapsed time.Duration) float64 {
	if elapsed >= w.SurgeStart && elapsed < w.SurgeStart+w.SurgeDuration {
		return w.Rate * w.SurgeFactor
	}
	if elapsed < w.RampUpDuration {
		return w.Rate * (rampUpStartFactor + (1-rampUpStartFactor)*elapsed.Seconds()/w.RampUpDuration.Seconds())
	}
	return w.Rate
}

func (w *Workload) estimatePaymentCount() float64 {
	surgeDuration := max(min(w.SurgeDuration, w.Duration-w.SurgeStart), 0)
	return w.Rate * (w.Duration.Seconds() + (w.SurgeFactor-1)*surgeDuration.Seconds())
}
