package check

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/ledger"
	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	// A due hold must end within maxExpiryBlockCount consecutive blocks without a void mark.
	maxExpiryBlockCount = 2
	// expireInputLength is that of expire(payer, id, salt).
	expireInputLength = 4 + 3*common.HashLength
)

// replay has what the model of the ledger says about the final chain.
type replay struct {
	model         *ledger.Ledger
	intents       map[record.PaymentID]*record.Intent
	intentsByHash map[common.Hash]*record.Intent
	transfers     map[record.PaymentID][]proof.Transfer
	// listings has the hashes of the final payments of each address, in order.
	listings map[common.Address][]common.Hash
	// listedBlocks has the block of each of those hashes.
	listedBlocks map[common.Hash]uint32
}

// replayLedger executes the final intents in the model, and compares it with the headers, reads and listings.
func (c *checker) replayLedger() {
	c.replay = replay{
		model:   ledger.New(c.Plan.Genesis, c.Plan.IntentWallets, openingBalance),
		intents: map[record.PaymentID]*record.Intent{}, intentsByHash: map[common.Hash]*record.Intent{},
		transfers: map[record.PaymentID][]proof.Transfer{}, listings: map[common.Address][]common.Hash{},
		listedBlocks: map[common.Hash]uint32{},
	}
	for index := range c.Intents {
		intent := &c.Intents[index]
		c.intents[intent.ID], c.intentsByHash[intent.Hash] = intent, intent
	}
	readsByBlock := map[uint32][]record.StateRead{}
	for _, read := range c.StateReads {
		readsByBlock[read.Block] = append(readsByBlock[read.Block], read)
	}
	var unmarkedTimestamps []uint64
	for _, block := range c.Blocks {
		header := gjson.ParseBytes(block.Header)
		c.model.Timestamp = record.ParseQuantity(header, "timestamp")
		root, mixHash := c.replayBlock(block), record.ParseHash(header, "mixHash")
		c.expectf(Transfers, root == mixHash || block.Number == 0,
			"block %d has the mixHash %v, but the model's transfers give %v", block.Number, mixHash, root)
		unmarkedTimestamps = append(unmarkedTimestamps, c.model.Timestamp)
		if _, hasMark := c.finalMarks[block.Number]; hasMark {
			unmarkedTimestamps = nil
		} else if first := len(unmarkedTimestamps) - maxExpiryBlockCount; first >= 0 {
			holds := c.model.ListDueHolds(unmarkedTimestamps[first])
			c.expect(HoldExpiry, len(holds) == 0, func() string {
				return fmt.Sprintf("after block %d with the timestamp %d, %d due holds are open, such as %+v",
					block.Number, c.model.Timestamp, len(holds), *holds[0])
			})
		}
		for _, read := range readsByBlock[block.Number] {
			c.checkStateRead(read)
		}
	}
	c.checkListings()
}

// replayBlock returns the root of the block's leaves.
func (c *checker) replayBlock(block record.Block) common.Hash {
	leaves := slices.Clone(block.Hashes)
	for index, hash := range block.Hashes {
		var effects ledger.Effects
		var err error
		if intent := c.intentsByHash[hash]; intent != nil {
			effects, err = c.model.ApplyIntent(intent)
			c.expect(LedgerRules, err == nil, func() string {
				return fmt.Sprintf("%s executed, but: %v", c.describePayment(intent.ID), err)
			})
			if !intent.IsPlain {
				leaves[index] = proof.ComputePaymentLeaf(hash, intent.SaltSeed, effects.Transfers)
			}
			c.transfers[intent.ID] = effects.Transfers
			c.listPayment(block.Number, hash, effects, []common.Address{intent.Sender, intent.FeePayer})
			c.countFeatures(intent)
		} else if raw := block.HoldExpiries[uint32(index)]; raw != nil {
			effects, err = c.applyHoldExpiry(raw)
			c.expectf(HoldExpiry, err == nil, "block %d expires a hold at index %d, but: %v", block.Number, index, err)
			leaves[index] = proof.ComputePaymentLeaf(hash, proof.ComputeSaltSeed(raw), effects.Transfers)
			c.listPayment(block.Number, hash, effects, nil)
			c.Counts["final expiries of holds"]++
		}
	}
	return proof.ComputeRoot(leaves)
}

func (c *checker) applyHoldExpiry(raw []byte) (ledger.Effects, error) {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(raw); err != nil || len(transaction.Data()) != expireInputLength {
		return ledger.Effects{}, fmt.Errorf("%#x is no call of expire", raw)
	}
	words := transaction.Data()[4:]
	id := new(big.Int).SetBytes(words[common.HashLength:][:common.HashLength])
	return c.model.ExpireHold(common.BytesToAddress(words[:common.HashLength]), id.Uint64())
}

func (c *checker) listPayment(block uint32, hash common.Hash, effects ledger.Effects, parties []common.Address) {
	c.listedBlocks[hash] = block
	for _, transfer := range effects.Transfers {
		parties = append(parties, transfer.From, transfer.To)
	}
	for _, party := range append(parties, effects.EventAddresses...) {
		if hashes := c.listings[party]; len(hashes) == 0 || hashes[len(hashes)-1] != hash {
			c.listings[party] = append(hashes, hash)
		}
	}
}

func (c *checker) countFeatures(intent *record.Intent) {
	c.Counts["final intents that start with "+string(intent.Operations[0].Function)]++
	if intent.FeePayer != intent.Sender {
		c.Counts["final intents with a sponsor"]++
	}
	if c.intents[intent.ID.GetSibling()] != nil {
		c.Counts["final intents with two hashes"]++
	}
	if intent.NonceKey != record.ExpiringNonceKey && intent.NonceKey != 0 {
		c.Counts["final intents with a nonce key"]++
	}
	if intent.Sender != c.Plan.Genesis.Authority && !slices.Contains(c.Plan.IntentWallets, intent.Sender) {
		c.Counts["final intents with a passkey"]++
	}
}

func (c *checker) checkStateRead(read record.StateRead) {
	expected := c.model.ReadValue(read.Operation)
	isRight := expected == nil && read.ErrorCode == -32000 ||
		expected != nil && read.Value != nil && read.Value.ToInt().Cmp(expected) == 0
	if read.Error != "" {
		// -32001 is for a block that is no longer among the newest 32, as on a node that was paused during the call.
		isOld := read.ErrorCode == -32001 && c.isFinalBefore(read.Block+servedStateCount, read.AnsweredAt)
		if !read.IsSettled && (read.ErrorCode == 0 || read.ErrorCode == -32005 || isOld) {
			c.Counts["reads of the ledger that failed"]++
			return
		}
	}
	c.expect(LedgerState, isRight, func() string {
		return fmt.Sprintf("%s answered %+v after block %d at %s with %v%s, expected %v", c.getNodeName(read.Node),
			read.Operation, read.Block, c.formatTime(read.AnsweredAt), read.Value, read.Error, (*hexutil.Big)(expected))
	})
}

// servedStateCount is the number of final blocks after which a node serves the state.
const servedStateCount = 32

func (c *checker) isFinalBefore(block uint32, at int64) bool {
	return int(block) < len(c.finalAt) && c.isBefore(c.finalAt[block], at)
}

func (c *checker) checkListings() {
	for _, listing := range c.Listings {
		expected := c.listings[listing.Address]
		for len(expected) > len(listing.Hashes) && c.listedBlocks[expected[len(expected)-1]] > listing.ToBlock {
			expected = expected[:len(expected)-1]
		}
		source := map[bool]string{false: "listing", true: "stream"}[listing.IsStream]
		c.expect(Listings, listing.Error == "" && slices.Equal(listing.Hashes, expected), func() string {
			index := 0
			for index < min(len(expected), len(listing.Hashes)) && expected[index] == listing.Hashes[index] {
				index++
			}
			return fmt.Sprintf("the %s of %v has %d payments, expected %d, and differs at index %d: %v, expected %v %s",
				source, listing.Address, len(listing.Hashes), len(expected), index,
				listing.Hashes[index:min(index+1, len(listing.Hashes))], expected[index:min(index+1, len(expected))],
				listing.Error)
		})
	}
}
