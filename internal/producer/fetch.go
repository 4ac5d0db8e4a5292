package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The waits for entries. They scale with the interval.
const (
	peerFetchTimeout    = 250 * time.Millisecond
	smallFetchTimeout   = 80 * time.Millisecond
	gatewayFetchTimeout = 40 * time.Millisecond
)

// maxEchoAge exceeds the time for which a link can be silent before it closes.
const maxEchoAge = 15 * time.Second

// maxSmallFetchPaymentCount bounds a gap that costs little to request twice. A commit may be waiting for it.
const maxSmallFetchPaymentCount = 1024

// fetchers fill the gaps of the tree. The log client has its own.
type fetchers struct {
	peers   [membership.IndexLimit]entrytree.Fetcher
	gateway entrytree.Fetcher
	catchUp entrytree.CatchUp
	// quarantinedSequence is the greatest sequence number that the quarantine has held since it last released or dropped entries.
	quarantinedSequence uint64
}

// receiveEntry inserts, stores and relays an entry from another node. It returns the number of entries that became connected.
func (m *Machine) receiveEntry(now monotime.Time, from wire.Address, entry *chain.Entry) int {
	if m.isStorageFull() {
		return 0
	}
	connected := m.insertEntry(entry)
	m.storeReceived(now, from, connected)
	return len(connected)
}

// storeReceived must get every entry of another node that the tree connects, or a later ack would cover one that is not on disk.
func (m *Machine) storeReceived(now monotime.Time, from wire.Address, entries []*chain.Entry) {
	m.recordKeyChanges(entries)
	for _, connected := range entries {
		m.storage.queue.Add(connected)
		m.rotation.HandleReceivedEntry(now, connected)
		m.relay(now, from, &wire.Append{Entry: connected})
	}
}

// relay passes a message of the leader's stream to the subscribed gateways and peer.
func (m *Machine) relay(now monotime.Time, from wire.Address, message wire.Message) {
	m.sendToSubscribers(now, message)
	for index := range m.genesis.Members().All() {
		if address := getPeerAddress(index); address != from && m.rotation.Links.IsPeerSubscribed(now, index) {
			m.environment.Send(address, message)
		}
	}
}

func (m *Machine) fetchMissing(now monotime.Time) {
	if m.isStorageFull() || m.tree.HasConnectableOrphans() {
		return
	}
	if m.rotation.Finality.FindNewFinal() == nil {
		head := m.rotation.Head()
		if head.Producer == m.index {
			// What has become final without this producer is rarely its own solo chain.
			head = m.tree.Final()
		}
		m.fetchers.catchUp.Step(now, m.tree, m.rotation.Finality.Final().Block, head)
	}
	for index := range m.genesis.Members().All() {
		if index != m.index {
			m.fetchers.peers[index].Step(now, m.tree, m.environment, func() (entrytree.Attempt, bool) {
				target, isMissing := m.rotation.GetMissing(now, index)
				return entrytree.Attempt{Source: getPeerAddress(index), Target: target, Timeout: m.getPeerFetchTimeout(target), Head: m.rotation.Head()}, isMissing
			})
		}
	}
}

// observeEcho takes the status of a peer, which has handled all that this producer sent before the echoed status.
func (m *Machine) observeEcho(now monotime.Time, peer uint8, status *wire.PeerStatus) {
	sentAt := monotime.Time(status.EchoClock)
	// An echo of an earlier process has another clock origin.
	if sentAt <= now && now-sentAt < maxEchoAge {
		m.fetchers.peers[peer].ObserveEcho(now, getPeerAddress(peer), 0, sentAt)
		// A status of the same step follows the other messages, or precedes them by so little that they count as delivered.
		m.forwarding.windows[peer].RecordDelivered(now, uint64(sentAt))
		m.replication.soloWindows[peer].RecordDelivered(now, uint64(sentAt))
	}
}

func (m *Machine) getPeerFetchTimeout(target chain.Position) time.Duration {
	head, heldCount := m.rotation.Head(), uint32(0)
	if target.Block == head.Block {
		heldCount = head.Count
	}
	if target.Block <= head.Block+1 && target.Count <= heldCount+maxSmallFetchPaymentCount {
		return m.genesis.Scale(smallFetchTimeout)
	}
	return m.genesis.Scale(peerFetchTimeout)
}

// fetchFromGateway asks for a tip that a gateway holds, when no peer can supply it.
func (m *Machine) fetchFromGateway(now monotime.Time, from wire.Address, tip chain.Position) {
	m.fetchers.gateway.Step(now, m.tree, m.environment, func() (entrytree.Attempt, bool) {
		attempt := entrytree.Attempt{Source: from, Target: tip, Timeout: m.genesis.Scale(gatewayFetchTimeout), Head: m.rotation.Head()}
		return attempt, m.tree.Lacks(tip) && m.rotation.NeedsLog(now)
	})
}

func (m *Machine) answerFetch(from wire.Address, request *wire.Fetch) {
	switch {
	case !m.fetchBudget.TryTake(from):
	case from.Lane == wire.LanePeer:
		m.environment.Send(from, m.tree.AnswerPeerFetch(request))
	default:
		m.environment.Send(from, m.clients.light.Adapt(from, m.tree.AnswerFetch(request)))
	}
}

func (m *Machine) handleFetchResult(now monotime.Time, from wire.Address, result *wire.FetchResult) {
	if from.Node.Role == wire.RoleGateway && !m.rotation.NeedsLog(now) {
		// A producer that is in touch with the quorum asks no gateway for entries.
		return
	}
	m.receiveFinalityCertificates(result.FinalityCertificates)
	insertEntry := func(entry *chain.Entry) int {
		if result.IsUnconfirmed {
			return m.receiveEntries(now, m.quarantineEntry(entry, result.VerifiedChanges))
		}
		if from.Node.Role == wire.RoleGateway {
			return m.receiveRelayedEntry(now, from, entry, result.VerifiedChanges)
		}
		return m.receiveEntry(now, from, entry)
	}
	switch from.Lane {
	case wire.LanePeer:
		if outcome := m.fetchers.peers[from.Node.Index].HandleResult(now, result, insertEntry); outcome.IsCurrent && outcome.IsEmpty {
			m.fetchers.catchUp.SkipWait()
		}
	case wire.LaneLog:
		m.log.HandleFetchResult(now, result, insertEntry)
	case wire.LaneClient:
		m.fetchers.gateway.HandleResult(now, result, insertEntry)
	}
	if result.IsUnconfirmed && len(result.Entries) > 0 {
		m.reportQuarantineProgress(now, result.Entries[len(result.Entries)-1])
	}
}

// HandleBlock records the answer to Environment.RequestBlock, which is nil on failure.
func (m *Machine) HandleBlock(now monotime.Time, block *chain.Block) {
	seal := m.fetchers.catchUp.HandleBlock(now, m.tree, block, func(entry *chain.Entry) int { return m.receiveEntry(now, wire.Address{}, entry) })
	if seal != nil && seal.Block > m.tree.Final().Block {
		m.rotation.Finality.ObserveArchivedSeal(seal)
	}
}
