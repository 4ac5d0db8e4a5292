package logclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateCoversTheCommittedPrefixThatAMajorityAcknowledged(t *testing.T) {
	l := newTestLog()
	committed := l.branch.Head()
	require.True(t, l.Certify(committed))
	first, second := l.appendBatch(1), l.appendBatch(1)
	l.acknowledge(0, second, 0, 1)
	l.acknowledge(0, first, 2)
	require.False(t, l.Certify(committed), "the entries are not committed")

	require.True(t, l.Certify(second))
	require.Equal(t, first.Prefix(), l.GetCertificates(second.Block)[0].Prefix)
	l.acknowledge(1, second, 0, 1)
	require.False(t, l.Certify(second), "a repeated ack counts once")
	l.acknowledge(0, second, 4)
	require.True(t, l.Certify(second))
	require.Equal(t, second.Prefix(), l.GetCertificates(second.Block + 1)[0].Prefix)
	require.Empty(t, l.GetCertificates(second.Block+2))
}

func TestAcksOfAVoidedEntryDoNotCountForItsReplacement(t *testing.T) {
	l := newTestLog()
	parent := l.branch.Head()
	voided := l.appendBatch(1)
	l.acknowledge(0, voided, 0, 1)
	l.Certify(voided)

	l.branch = l.branch.Fork(parent)
	replacement := l.appendBatch(2)
	l.acknowledge(0, replacement, 2, 3)
	require.False(t, l.Certify(replacement))
	l.acknowledge(0, replacement, 4)
	require.True(t, l.Certify(replacement))
	require.Equal(t, replacement.Prefix(), l.GetCertificates(replacement.Block)[0].Prefix)
}

// The batch is on one producer's disk when epoch 2 opens without it, and epoch 4 then commits it. The brokers that
// acknowledged the batch may hold the open of epoch 2, which outranks it, and nothing of epoch 4. A recovery from
// their disks would select that dead fork.
func TestAckOfAnEntryThatOnlyALaterEpochCommitsIsNotCertified(t *testing.T) {
	for _, epoch := range []uint64{3, 4} {
		l := newTestLog()
		parent := l.branch.Head()
		l.Certify(parent)
		batch := l.appendBatch(1)
		l.acknowledge(0, batch, 0, 1, 2)
		deadFork := l.branch.Fork(parent).OpenEpoch(2)
		require.True(t, deadFork.Position().Outranks(batch.Position()))

		open := l.appendEntry(l.branch.OpenEpoch(epoch))
		require.False(t, l.Certify(open), "epoch %d committed the batch", epoch)
	}
}

func TestAcksOfTwoEpochsFormNoCertificate(t *testing.T) {
	l := newTestLog()
	l.Certify(l.branch.Head())
	l.acknowledge(0, l.appendBatch(1), 0, 1)
	open := l.appendEntry(l.branch.OpenEpoch(4))
	l.acknowledge(0, open, 2)
	require.False(t, l.Certify(open))
	l.acknowledge(0, open, 0, 1)
	require.True(t, l.Certify(open))
	require.Equal(t, open.Prefix(), l.GetCertificates(open.Block)[0].Prefix)
}

func TestLateAcksOfAnEntryThatItsOwnEpochCommittedAreCertifiedAfterAHandover(t *testing.T) {
	l := newTestLog()
	batch := l.appendBatch(1)
	l.Certify(batch)
	open := l.branch.OpenEpoch(2)
	l.Tree.Insert(open)
	l.acknowledge(0, batch, 0, 1, 2)
	require.True(t, l.Certify(open))
	require.Equal(t, batch.Prefix(), l.GetCertificates(batch.Block)[0].Prefix)
}
