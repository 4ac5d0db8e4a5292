package rotation

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func newMachine() (m *Machine, root *chain.Entry) {
	root = &chain.Entry{EntryHeader: chain.EntryHeader{Kind: chain.KindSeal}, Hash: [32]byte{1}}
	return New(monotime.Origin, Options{
		Genesis: chain.NewDefaultGenesis(), Tree: entrytree.NewRooted(root), State: State{Promised: 1},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}), root
}

// A seal without a report of its time postpones the next one only if it must have been on schedule.
func TestUntimedSealPostponesTheSchedule(t *testing.T) {
	for _, test := range []struct {
		name string
		// The parts of adopted arrive one by one, arrivalDelay after the producer's own seal. They follow that seal unless isFork.
		adopted       string
		isFork        bool
		arrivalDelay  time.Duration
		expectedDelay time.Duration
	}{
		{"on schedule", "bs", false, 1100 * time.Millisecond, time.Second},
		{"two on schedule", "bs bs", false, 2100 * time.Millisecond, 2 * time.Second},
		{"long before it was due", "bs", false, 600 * time.Millisecond, 0},
		{"after a solo open", "Os", false, 900 * time.Millisecond, 0},
		{"one block after a solo open", "Osbs", false, 2100 * time.Millisecond, 0},
		{"another chain passes the height", "Os bs", true, 900 * time.Millisecond, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			m, root := newMachine()
			m.observeSealTime(monotime.Origin, monotime.Origin)
			sealedAt, tip := m.GetSealTime(), extendChain(m.tree, root, 0, "obs")
			m.HandleOwnEntry(sealedAt, tip)
			if test.isFork {
				tip = root
			}
			for letters := range strings.FieldsSeq(test.adopted) {
				tip = extendChain(m.tree, tip, 1, letters)
				m.adoptSeal(sealedAt+test.arrivalDelay, tip)
			}
			if delay := m.GetSealTime() - sealedAt - time.Second; delay != test.expectedDelay {
				t.Errorf("the next seal was postponed by %s, expected %s", delay, test.expectedDelay)
			}
		})
	}
}

// A withheld heartbeat looks recent, and the height of another chain does not bound its error.
func TestUndatedReportOfALongerChainPostponesNothing(t *testing.T) {
	m, root := newMachine()
	m.observeSealTime(monotime.Origin, monotime.Origin)
	sealedAt := m.GetSealTime()
	m.HandleOwnEntry(sealedAt, extendChain(m.tree, root, 0, "Obs"))
	now := sealedAt + 800*time.Millisecond
	m.adoptSeal(now, extendChain(m.tree, root, 1, "osss"))
	if m.observeUndatedReport(now); m.GetSealTime() != sealedAt+time.Second {
		t.Errorf("the next seal is due %s after the producer's own, expected 1 s", m.GetSealTime()-sealedAt)
	}
}

// After a start, a withheld heartbeat makes an old seal look as recent as the start.
func TestUndatedReportAfterAStartIsNotPassedOn(t *testing.T) {
	m, _ := newMachine()
	m.observeUndatedReport(monotime.Origin - time.Millisecond)
	var heartbeat wire.Heartbeat
	if m.FillHeartbeat(monotime.Origin, &heartbeat); !m.schedule.isTimed || heartbeat.IsSealTimed {
		t.Errorf("the schedule is timed: %t, and reported as timed: %t", m.schedule.isTimed, heartbeat.IsSealTimed)
	}
}

// A seal of the same height replaces the producer's own, which is the last of ownChain.
func TestReplacedSealCausesNoEarlySeal(t *testing.T) {
	for _, test := range []struct {
		name, ownChain, adopted string
		isShown, isAfterStart   bool
		expectedDelay           time.Duration
	}{
		{"after a common seal", "Os", "os", false, false, time.Second},
		{"after a common seal of unknown age", "Os", "os", false, true, 0},
		{"shown, on a longer fork", "Os s", "oss", true, false, time.Second},
		{"not shown, on a longer fork", "Os s", "oss", false, false, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			m, root := newMachine()
			if !test.isAfterStart {
				m.observeSealTime(monotime.Origin, monotime.Origin)
			}
			tip, sealedAt := root, monotime.Origin
			for letters := range strings.FieldsSeq(test.ownChain) {
				tip, sealedAt = extendChain(m.tree, tip, 0, letters), m.GetSealTime()
				m.HandleOwnEntry(sealedAt, tip)
			}
			if test.isShown {
				m.ObserveShownSeal(tip.Position())
			}
			age := 30 * time.Millisecond
			if test.isAfterStart {
				age = 600 * time.Millisecond
			}
			m.adoptSeal(sealedAt+age, extendChain(m.tree, root, 1, test.adopted))
			if delay := m.GetSealTime() - sealedAt; delay != test.expectedDelay {
				t.Errorf("the next seal is due %s after the producer's own, expected %s", delay, test.expectedDelay)
			}
		})
	}
}

// The peer may stop before anybody sees its solo seal. A quorum seal becomes final with this producer's ack.
func TestOnlyAShownSealTimesTheScheduleAfterAStart(t *testing.T) {
	for _, test := range []struct {
		letters  string
		age      time.Duration
		expected bool
	}{{"Os", 3 * time.Millisecond, false}, {"Os", 300 * time.Millisecond, true}, {"os", 3 * time.Millisecond, true}} {
		m, root := newMachine()
		now, seal := monotime.Origin+time.Second, extendChain(m.tree, root, 1, test.letters)
		m.adoptSeal(now, seal)
		status := wire.PeerStatus{Clock: 1, HearsReceiver: true, EchoClock: uint64(now), HeadSeal: seal.Position(), SealAge: monotime.ToMicroseconds(test.age), IsSealTimed: true}
		m.HandleStatus(now, 1, &status)
		status.EchoToken = m.getPeer(1).token
		if m.observePeerSchedules(now); m.schedule.isTimed != test.expected {
			t.Errorf("the seal of %q at age %s times the schedule: %t, expected %t", test.letters, test.age, m.schedule.isTimed, test.expected)
		}
	}
}

func TestFollowerKeepsASoloChainUntilItHasTheLeadersOpen(t *testing.T) {
	m, root := newMachine()
	now, solo := monotime.Origin, extendChain(m.tree, root, 1, "Osss")
	m.RestoreEntry(solo)
	open := &chain.Entry{EntryHeader: chain.EntryHeader{Kind: chain.KindOpen, Epoch: 5, Parent: root.Hash, Sequence: 1, Block: 1}, Hash: [32]byte{2}}
	m.HandleStatus(now, 2, &wire.PeerStatus{Clock: 1, Leader: 2, LeadingEpoch: open.Epoch})
	if m.followHead(now, true); m.head != solo {
		t.Errorf("without the open, the head is %s, expected the solo tip", m.head.Position())
	}
	m.tree.Insert(open)
	if m.followHead(now, true); m.head != open {
		t.Errorf("the head is %s, expected the open", m.head.Position())
	}
}
