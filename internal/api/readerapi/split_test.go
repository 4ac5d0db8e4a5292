package readerapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestPaymentWithSeveralTransfersShowsEachReaderItsOwn(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkPaymentWithSeveralTransfersShowsEachReaderItsOwn)
}

func checkPaymentWithSeveralTransfersShowsEachReaderItsOwn(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	versioned := chainfixture.NewNetworkOfVersion(1, version)
	branch := versioned.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	const sender, feePayer, seller, courier, stranger = 0, 1, 2, 3, 4
	cases := []struct {
		wallets  []uint64
		expected []string
		reader   *testReader
	}{
		{wallets: []uint64{sender}, expected: []string{"0: 0x50 order", "1: 0x7 tip", "2: 0x2 "}},
		{wallets: []uint64{seller}, expected: []string{"0: 0x50 order", "2: 0x2 "}},
		{wallets: []uint64{courier}, expected: []string{"1: 0x7 tip"}},
		{wallets: []uint64{courier, feePayer}, expected: []string{"1: 0x7 tip"}},
		{wallets: []uint64{feePayer}},
	}
	for index := range cases {
		cases[index].reader = gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(cases[index].wallets...)})
	}
	uninvolved := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(stranger)})
	branch.AddSplit(sender, feePayer,
		chainfixture.Transfer{Sender: sender, Receiver: seller, Value: 80, Memo: []byte("order")},
		chainfixture.Transfer{Sender: sender, Receiver: courier, Value: 7, Memo: []byte("tip")},
		chainfixture.Transfer{Sender: seller, Receiver: sender, Value: 2})
	gateway.publishAll(branch)

	requireEvent := func(reader *testReader, status string, expected []string) {
		t.Helper()
		event := reader.readEvent()
		require.Equal(t, "payment 1/0 "+status, event.String())
		var transfers []string
		for _, transfer := range event.Transfers {
			transfers = append(transfers, fmt.Sprintf("%d: %s %s", transfer.Index, transfer.Value, []byte(transfer.Memo)))
		}
		require.Equal(t, expected, transfers)
	}
	for _, test := range cases {
		requireEvent(test.reader, "preconfirmed", test.expected)
	}
	branch.AddTransfers(chainfixture.Transfer{Sender: 5, Receiver: stranger, Value: 1})
	branch.Seal()
	gateway.publishAll(branch)
	uninvolved.expect("payment 1/1 final")

	// A catch-up reads the index of the final block.
	restarted := startGateway(t, branch, Limits{})
	for _, test := range cases {
		requireEvent(test.reader, "final", test.expected)
		start := options{"addresses": getAddresses(test.wallets...), "fromBlock": 1}
		requireEvent(restarted.subscribe(t, "/", "payments", start), "final", test.expected)
	}
}
