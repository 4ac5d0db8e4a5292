package simulator

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// patch replaces the one occurrence of original in a file under internal/.
type patch struct{ path, original, replacement string }

// mutation is a defect, the test that must find it, and the check that must report it.
type mutation struct {
	name    string
	patches []patch
	test    string
	check   Check
}

var trustUnprovenDisk = patch{"producer/rotation/recovery/recovery.go", "r.isDiskCurrent && r.isAnswerOverdue", "r.isAnswerOverdue"}

var omitLocalVoids = patch{
	"gateway/replica/index.go", "p.addVoids(displaced, tree.GetBlockEntries(entry), mark)", "_, _ = displaced, mark",
}

// disableAssertions is added to each mutation that another check than CheckPanic must report.
var disableAssertions = patch{"base/invariant/invariant.go", "panic(Violation(", "_ = (Violation("}

var (
	ackBeforeFsync = patch{"broker/ack.go", "		isNeeded = isNeeded || len(source.writing) > 0\n",
		"		isNeeded = isNeeded || len(source.writing) > 0\n		for _, entry := range source.writing {\n			m.sendAck(now, source, entry)\n		}\n"}
	ignorePromise      = patch{"producer/rotation/acceptor/acceptor.go", " && entry.Epoch >= a.current.Promised", ""}
	certifyWithTwoAcks = patch{"producer/logclient/certifier.go", "quorum := c.Genesis.BrokerQuorum()", "quorum := 2"}
)

// disableHeightDeadline is for mutations of the watchdog's proofs or deadline, whose effect the deadline for a new height would hide.
var disableHeightDeadline = patch{"producer/rotation/step.go", "if m.mustSealNewHeight(now) {", "if false {"}

var mutations = []mutation{
	{
		name:    "a gateway does not look for another hash of an intent",
		patches: []patch{{"gateway/intent.go", "p.refusal.Sender)", "common.Address{})"}},
		test:    "TestVoidedPaymentIsRejectedAfterItsOtherHashOrAFreeze", check: CheckAnswer,
	},
	{
		name:    "the ledger forgets an expiring nonce",
		patches: []patch{{"protocol/rule/nonces.go", "uint256.Int{1}, uint32(validBefore))", "uint256.Int{}, 0)"}},
		test:    "TestVoidedPaymentIsRejectedAfterItsOtherHashOrAFreeze", check: CheckOutcome,
	},
	{
		name:    "a gateway takes another gateway's copy for its own",
		patches: []patch{{"gateway/repeats.go", " || p.knownOrigin != t.origin", ""}},
		test:    "TestLaggingGatewayMarksTheRepeatsBesideASyncCall", check: CheckRepeat,
	},
	{
		name:    "an assertion stops a broker that acknowledges before its fsync",
		patches: []patch{ackBeforeFsync},
		test:    "TestPromiseFencesTheOldLeader", check: CheckPanic,
	},
	{
		name:    "an assertion stops a leader that certifies with two acks",
		patches: []patch{certifyWithTwoAcks},
		test:    "TestPromiseFencesTheOldLeader", check: CheckPanic,
	},
	{
		name:    "an assertion stops a producer that ignores its promise",
		patches: []patch{ignorePromise},
		test:    "TestPromiseFencesTheOldLeader", check: CheckPanic,
	},
	{
		name:    "one producer's approval suffices for a change",
		patches: []patch{{"protocol/chain/schedule.go", "len(change.Approvals) != quorum", "len(change.Approvals) == 0"}},
		test:    "TestConfigurationChangesUnderRandomFaults", check: CheckConfiguration,
	},
	{
		name:    "a node signs with its old key for one more block",
		patches: []patch{{"protocol/chain/signature.go", "GetKey(s.Setting, s.Index, block)", "GetKey(s.Setting, s.Index, max(block, 1)-1)"}},
		test:    "TestConfigurationChangesUnderRandomFaults", check: CheckConfiguration,
	},
	{
		name:    "a read of a transaction ignores the forks and the abandoned batches of the producers",
		patches: []patch{{"gateway/status.go", "answer.Payment != nil {", "answer.Payment != nil && q.Detail == chainview.DetailStatus {"}},
		test:    "TestStoredPaymentIsNeverUnknown", check: CheckStatus,
	},
	{
		name: "the gate trusts a successful read",
		patches: []patch{
			disableHeightDeadline,
			// Any answer makes the view fresh and its heartbeats and their proofs recent.
			{"producer/logclient/reader.go", "	for index := range g.reads {\n", `	c.reader.provenAt = now
	c.reader.record(view, now, g.address)
	for _, aged := range view.Heartbeats {
		c.reader.evidence.SentAt[aged.Heartbeat.Producer] = now
		c.reader.evidence.Proofs[aged.Heartbeat.Producer].Height, c.reader.evidence.Proofs[aged.Heartbeat.Producer].At = aged.Heartbeat.Tip.Block, now
	}
	for index := range g.reads {
`},
		},
		test: "TestFrozenTail", check: CheckCadence,
	},
	{
		name:    "the watchdog never expires",
		patches: []patch{{"producer/watchdog/watchdog.go", "return now >= w.deadline", "return false"}, {"producer/rotation/sealtimer/deadline.go", "return t.watchdog.GetDeadline()", "return 1 << 62"}, disableHeightDeadline},
		test:    "TestWatchdogSealsWhileAnElectionHangs", check: CheckCadence,
	},
	{
		name:    "an open executes its whole parent in one step",
		patches: []patch{{"state/execution/chain.go", "paymentCount <= 0 && entry.Kind == chain.KindBatch", "false"}},
		test:    "TestSurvivorSealsWhileItExecutesALongChain", check: CheckCadence,
	},
	{
		name: "batches are capped by count only",
		// The windows of the flow control cap their bytes too.
		patches: []patch{
			{"producer/sequencer/sequencer.go", "uint64(batchBytes+recordBytes+chain.RunBytes) <= s.genesis.RecordByteLimit", "len(s.payments) < 64"},
			{"producer/sequencing.go", "ExecuteBatch(now, room)", "ExecuteBatch(now, sequencer.UnlimitedRoom)"},
			{"gateway/large.go", "w.byteCount < windowBytes", "w.byteCount < max(windowBytes, largeWindowBytes)"},
		},
		test: "TestPoisonBurst", check: CheckBounds,
	},
	{
		name:    "a broker acknowledges before its fsync",
		patches: []patch{ackBeforeFsync},
		test:    "TestRandomSeeds", check: CheckDurability,
	},
	{
		name:    "solo entries count toward a broker's retention",
		patches: []patch{{"broker/solo.go", "if entry.Solo && !hasQuorumDescendant {", "if false && !hasQuorumDescendant {"}},
		test:    "TestRecoveryKeepsTheFinalBlocksAfterALongSoloChain", check: CheckRecovery,
	},
	{
		name:    "two brokers suffice for a preconfirmation",
		patches: []patch{certifyWithTwoAcks},
		test:    "TestRandomSeeds", check: CheckDurability,
	},
	{
		name:    "a recent peer ack passes for a barrier",
		patches: []patch{{"producer/rotation/leader.go", " && m.barrier.IsConfirmed(round)", ""}},
		test:    "TestSuspendedLeaderServesNoStaleBarrierRead", check: CheckLinearizability,
	},
	{
		name:    "a producer ignores its promise",
		patches: []patch{ignorePromise},
		test:    "TestPromiseFencesTheOldLeader", check: CheckFinality,
	},
	{
		name:    "a producer votes from an empty disk",
		patches: []patch{{"producer/storage.go", "state.Rotation.NeedsRecovery = !s.IsInitialized || s.IsDamaged", "state.Rotation.NeedsRecovery = s.IsDamaged"}, trustUnprovenDisk},
		test:    "TestLostDiskDoesNotVoteOnOneAnswer/wiped", check: CheckRecovery,
	},
	{
		name:    "one answer suffices for a disk that is not proven current",
		patches: []patch{trustUnprovenDisk},
		test:    "TestUnwitnessedRollbackDoesNotVote/rolled_back_and_rebooted", check: CheckRecovery,
	},
	{
		name:    "two of five disks commit an entry",
		patches: []patch{{"protocol/membership/configuration.go", "c.QuorumSize()-1, getPosition", "1, getPosition"}},
		test:    "TestRandomSeedsOfFiveProducers", check: CheckFinality,
	},
	{
		name: "two answers of four end a recovery",
		patches: []patch{
			{"producer/rotation/recovery/recovery.go", "members.IntersectsEveryQuorum(t.proven)", "t.proven.Len() >= 2"},
		},
		test: "TestRandomSeedsOfFiveProducers", check: CheckRecovery,
	},
	{
		name:    "a solo seal has no void mark",
		patches: []patch{{"producer/sequencer/block.go", "FindVoidIndex(entries, header.Solo)", "FindVoidIndex(entries[:0], false)"}},
		test:    "TestVoidNoticesOutliveTheirLeader", check: CheckPosition,
	},
	{
		name:    "a gateway does not report a provisional void",
		patches: []patch{omitLocalVoids},
		test:    "TestSurvivorVoidsWithTheLogDown", check: CheckVoidReport,
	},
	{
		name:    "a full gateway does not report the void of a light gateway's preconfirmation",
		patches: []patch{omitLocalVoids},
		test:    "TestFullGatewayReportsTheVoidsOfLightOnes", check: CheckVoidReport,
	},
	{
		name:    "a solo chain without a void mark wins",
		patches: []patch{{"producer/rotation/forkchoice/parent.go", "divergence.Kind == chain.KindOpen && divergence.Solo", "divergence != nil"}},
		test:    "TestUnmarkedDivergenceDoesNotWin", check: CheckLinearizability,
	},
	{
		name:    "a commit does not wait for the leader's disk",
		patches: []patch{{"producer/rotation/votes.go", "m.acceptor.Durable().OwnTip", "m.acceptor.Current().OwnTip"}},
		test:    "TestRandomSeeds", check: CheckFinality,
	},
	{
		name:    "a gateway serves preconfirmations from a frozen view",
		patches: []patch{{"gateway/freshness.go", "min(proofs.FinalUntil, u.getBrokerQuorumExpiry(proofs.FinalUntil))", "proofs.FinalUntil"}},
		test:    "TestElevenOfTwelveGatewaysFrozen", check: CheckFreshness,
	},
	{
		name:    "a solo seal accepts a payment",
		patches: []patch{{"gateway/replica/replica.go", "return slot.Compare(r.getAcceptedEnd()) < 0", "return r.IsStored(slot)"}},
		test:    "TestSoloProducerAcceptsNoPayment", check: CheckOutcome,
	},
	{
		name:    "a silent producer counts as one that lacks the payment",
		patches: []patch{{"gateway/status.go", " || !q.isDenied():", ":"}},
		test:    "TestStoredPaymentIsNeverUnknown", check: CheckStatus,
	},
	{
		name:    "a producer forgets at a restart that it has lost a disk",
		patches: []patch{{"producer/storage.go", "MayLackBatches: s.mayLackBatches", "MayLackBatches: false"}},
		test:    "TestWipedProducerDeniesNoPayment", check: CheckStatus,
	},
	{
		name:    "a provisional receipt is given for a seal that is not on disk",
		patches: []patch{{"gateway/replica/replica.go", "return slot.Block <= r.viewStoredHeight", "return slot.Block > 0"}},
		test:    "TestSoloProducerWithAHungDisk", check: CheckOutcome,
	},
	{
		name:    "a seal is shown only once it is on disk",
		patches: []patch{{"producer/rotation/forkchoice/head.go", "return seal, seal.Block - min(stored.Block, seal.Block)", "return stored, 0"}},
		test:    "TestSoloProducerWithAHungDisk", check: CheckCadence,
	},
	{
		name:    "a void drops the certificate of its block",
		patches: []patch{{"gateway/replica/certificates.go", "[]*chain.DetachedCertificate{detached}", "[]*chain.DetachedCertificate{detached}[:0]"}},
		test:    "TestSurvivorVoidsWithTheLogDown", check: CheckProof,
	},
}

// TestMutations shows that the checks can fail. It builds this package's tests against patched sources.
func TestMutations(t *testing.T) {
	if testing.Short() {
		t.Skip("each mutation needs a build of its own")
	}
	t.Parallel()
	for _, current := range mutations {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			pattern := "^" + strings.ReplaceAll(current.test, "/", "$/^") + "$"
			patches := current.patches
			if current.check != CheckPanic {
				patches = append([]patch{disableAssertions}, patches...)
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, patches), "-vet=off", "-count=1", "-failfast", "-run", pattern, ".")
			command.Env = append(os.Environ(), expectedCheckVariable+"="+string(current.check))
			output, err := command.CombinedOutput()
			_, report, isReported := strings.Cut(string(output), "["+string(current.check)+"]")
			if err == nil || !isReported {
				t.Fatalf("%s did not fail with [%s]: %v\n%s", current.test, current.check, err, output)
			}
			report, _, _ = strings.Cut(report, "\n")
			t.Logf("[%s]%s", current.check, report)
		})
	}
}

// writeOverlay writes the patched files, and returns the path of the overlay that names them.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	for index, current := range patches {
		path, err := filepath.Abs(filepath.Join("../..", current.path))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), current.original); count != 1 || replacements[path] != "" {
			t.Fatalf("%s has %d occurrences of %q, expected 1 and one patch per file", current.path, count, current.original)
		}
		replacements[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		if err := os.WriteFile(replacements[path], []byte(strings.Replace(string(source), current.original, current.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(path, overlay, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
