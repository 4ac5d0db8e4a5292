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
