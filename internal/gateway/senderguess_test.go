package gateway

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// measureRightGuesses returns the share of right guesses for the senders below frequentCount, at one of gatewayCount gateways.
// The gateway learns a payment's sender only after it has sent inFlightCount more.
func measureRightGuesses(isSpread bool) float64 {
	const gatewayCount, frequentCount, inFlightCount = 12, 60, 100
	random := rand.New(rand.NewPCG(1, 1))
	zipf, nonces := rand.NewZipf(random, 1.1, 1, 1_000_000), map[uint64]uint64{}
	var guesser senderGuesser
	var sent []*payment
	var rightCount, totalCount float64
	for range 1_000_000 {
		rank := zipf.Uint64()
		nonces[rank]++
		if isSpread && random.IntN(gatewayCount) != 0 || !isSpread && rank%gatewayCount != 0 {
			continue
		}
		p := &payment{Payment: &chain.Payment{Nonce: nonces[rank], Sender: common.Address{19: 1}}}
		binary.BigEndian.PutUint64(p.Sender[:], rank)
		if guess := guesser.guessSender(p); rank < frequentCount {
			if totalCount++; guess == p.Sender {
				rightCount++
			}
		}
		if sent = append(sent, p); len(sent) > inFlightCount {
			if confirmed := sent[len(sent)-1-inFlightCount]; confirmed.run != nil {
				confirmed.run.sender = confirmed.Sender
			}
		}
	}
	return rightCount / totalCount
}

func TestFrequentSendersAreGuessed(t *testing.T) {
	sticky, spread := measureRightGuesses(false), measureRightGuesses(true)
	t.Logf("right guesses: %.3f if a sender keeps to one gateway, %.3f if it uses all", sticky, spread)
	require.Greater(t, sticky, 0.95)
	require.Greater(t, spread, 0.5)
}

func TestGuesserMemoryIsBounded(t *testing.T) {
	var guesser senderGuesser
	for index := range uint64(maxRunCount + 10) {
		guesser.extendRun(1000 * (index + 1))
	}
	require.Len(t, guesser.byNonce, 10)
}
