package gateway

import "github.com/ethereum/go-ethereum/common"

const (
	// minGuessedNonce leaves out the senders that are too new to be frequent, and whose nonces coincide all the time.
	minGuessedNonce = 16
	// A run continues over a gap of one nonce per noncesPerGap in its own, and at most maxNonceGap. A sender
	// that spreads its payments over several gateways leaves such gaps, and high nonces are sparse.
	noncesPerGap = 128
	maxNonceGap  = 64
	// maxRunCount bounds the memory to about 2 MiB.
	maxRunCount = 1 << 15
)

// nonceRun is a series of payments with ascending nonces, which probably have one sender.
type nonceRun struct {
	// sender is that of the run's newest payment in the chain, or zero.
	sender common.Address
	// below is the run that had reached the same nonce earlier, or nil.
	below *nonceRun
}

// senderGuesser guesses a new payment's sender from its nonce, which takes no signature check. The node
// that checks the signature confirms a right guess much faster than it recovers a sender, and trusts none.
type senderGuesser struct {
	// byNonce holds the runs by their newest nonce. Of two runs at one nonce the later is on top, because it is the faster.
	byNonce  map[uint64]*nonceRun
	runCount int
}

// extendRun adds nonce to the run with the nearest lower nonce, or to a new run, and returns that run. It returns nil for a low nonce.
func (g *senderGuesser) extendRun(nonce uint64) *nonceRun {
	if nonce < minGuessedNonce {
		return nil
	}
	run := g.takePredecessor(nonce)
	if run == nil {
		if g.byNonce == nil || g.runCount == maxRunCount {
			// Frequent senders are guessed again after one payment each.
			g.byNonce, g.runCount = map[uint64]*nonceRun{}, 0
		}
		run = new(nonceRun)
		g.runCount++
	}
	run.below, g.byNonce[nonce] = g.byNonce[nonce], run
	return run
}

func (g *senderGuesser) takePredecessor(nonce uint64) *nonceRun {
	for gap := range min(nonce/noncesPerGap, maxNonceGap) + 1 {
		previous := nonce - 1 - gap
		if run := g.byNonce[previous]; run != nil {
			if run.below == nil {
				delete(g.byNonce, previous)
			} else {
				g.byNonce[previous] = run.below
			}
			return run
		}
	}
	return nil
}

// guessSender returns the likely sender of p, or zero.
func (g *senderGuesser) guessSender(p *payment) common.Address {
	if p.run == nil {
		if p.run = g.extendRun(p.Nonce); p.run == nil {
			return common.Address{}
		}
	}
	return p.run.sender
}
