package proof_test

import (
	"bytes"
	"encoding/gob"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	activationHeight = 12
	// splitIndex is the payment of block activationHeight that has splitTransferCount transfers.
	splitIndex         = 2
	splitTransferCount = 5
)

// newActivatedChain returns a chain whose block activationHeight is the first of protocol version 2. It has two plain
// transfers, and then one batch with a split payment.
func newActivatedChain(t *testing.T) *vectorChain {
	network := chainfixture.NewVersion1Network(1)
	c := &vectorChain{t: t, network: network, branch: network.NewBranch()}
	c.branch.AddConfigChange(network.ChangeSetting(activationHeight, chain.SettingProtocolVersion, 0, chain.EncodeInteger(uint64(chain.ProtocolVersion2))))
	c.branch.SealUntil(activationHeight)
	plain := c.branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 3}, chainfixture.Transfer{Sender: 2, Receiver: 3, Value: 4})
	split := network.NewBranch().AddTransfers(chainfixture.Transfer{Sender: 3, Receiver: 4, Memo: []byte("order 7")}).Payments()[0]
	split.Effects = &effects.Effects{Sender: split.Sender, NextNonce: 1, FeePayer: split.Sender, GasUsed: split.GasUsed}
	for index := range byte(splitTransferCount) {
		split.Effects.Transfers = append(split.Effects.Transfers, effects.Transfer{
			From: split.Sender, To: common.Address{19: index + 1}, Value: *uint256.NewInt(10 * uint64(index+1)), Memo: split.Memo,
		})
	}
	c.batches = []*chain.Entry{plain, c.branch.AddPayments(&split)}
	c.branch.Seal()
	return c
}

// buildSplitProofs returns both proofs of the split payment, which disclose the transfers with those indexes.
func (c *vectorChain) buildSplitProofs(indexes ...byte) (*proof.Preconfirmation, *proof.Finality) {
	split := &c.batches[1].Payments()[0]
	isDisclosed := func(transfer *chain.SaltedTransfer) bool { return slices.Contains(indexes, transfer.To[19]-1) }
	preconfirmation := c.buildPreconfirmation(splitIndex, 1, 1, 1, 1)
	describeTransfers := func() *proof.Transfers {
		return proof.DescribeTransfers(split, chain.ProtocolVersion3, isDisclosed)
	}
	preconfirmation.TransactionHash, preconfirmation.Transfers = split.Hash, describeTransfers()
	finality := c.buildFinality(activationHeight, splitIndex, 0, 1)
	finality.TransactionHash, finality.Transfers = split.Hash, describeTransfers()
	return preconfirmation, finality
}

func (c *vectorChain) listTransferVectors() []vector {
	undisclosed, _ := c.buildSplitProofs()
	one, _ := c.buildSplitProofs(2)
	_, two := c.buildSplitProofs(0, 4)
	return []vector{
		{Name: "preconfirmation: no disclosed transfer", Proof: c.encodeJSON(undisclosed)},
		{Name: "preconfirmation: one of five transfers", Proof: c.encodeJSON(one)},
		{Name: "finality: two of five transfers", Proof: c.encodeJSON(two)},
	}
}

func (c *vectorChain) listInvalidVectorsOfVersion3() []vector {
	preconfirmationChanges := map[string]func(*proof.Preconfirmation){
		"as version 1": func(p *proof.Preconfirmation) {
			p.Version, p.Members, p.Producer, p.Transfers = 1, 0, proof.OptionalIndex{}, nil
		},
		"no members":        func(p *proof.Preconfirmation) { p.Members = 0 },
		"five members":      func(p *proof.Preconfirmation) { p.Members = 0b11111 },
		"members plus 2^16": func(p *proof.Preconfirmation) { p.Members += 1 << 16 },
		"no producer":       func(p *proof.Preconfirmation) { p.Producer = proof.OptionalIndex{} },
		"other producer":    func(p *proof.Preconfirmation) { p.Producer.Index = (p.Producer.Index + 1) % 3 },
		"no transfers":      func(p *proof.Preconfirmation) { p.Transfers = nil },
	}
	finalityChanges := map[string]func(*proof.Finality){
		"other members":            func(f *proof.Finality) { f.Members = 0b1011 },
		"other transfer count":     func(f *proof.Finality) { f.Transfers.Count++ },
		"transfer count plus 2^32": func(f *proof.Finality) { f.Transfers.Count += 1 << 32 },
		"other receiver":           func(f *proof.Finality) { f.Transfers.Disclosed[0].To[0]++ },
		"other asset":              func(f *proof.Finality) { f.Transfers.Disclosed[0].Asset[0]++ },
		"other value":              func(f *proof.Finality) { f.Transfers.Disclosed[0].Value = &hexutil.U256{11} },
		"other memo":               func(f *proof.Finality) { f.Transfers.Disclosed[0].Memo[0]++ },
		"no memo":                  func(f *proof.Finality) { f.Transfers.Disclosed[0].Memo = nil },
		"no value":                 func(f *proof.Finality) { f.Transfers.Disclosed[0].Value = nil },
		"other transfer index":     func(f *proof.Finality) { f.Transfers.Disclosed[0].Index++ },
		"one transfer twice":       func(f *proof.Finality) { f.Transfers.Disclosed[1] = f.Transfers.Disclosed[0] },
		"transfers out of order":   func(f *proof.Finality) { slices.Reverse(f.Transfers.Disclosed) },
	}
	return slices.Concat(
		buildInvalidVectors(c, "preconfirmation of version 3", func() *proof.Preconfirmation {
			preconfirmation, _ := c.buildSplitProofs(2)
			return preconfirmation
		}, preconfirmationChanges),
		buildInvalidVectors(c, "finality of version 3", func() *proof.Finality {
			_, finality := c.buildSplitProofs(0, 4)
			return finality
		}, finalityChanges),
	)
}

func TestProofOfOneTransferShowsNothingOfTheOthers(t *testing.T) {
	c := newActivatedChain(t)
	verifier, err := proof.NewVerifier(c.network.Genesis)
	require.NoError(t, err)
	salted := c.batches[1].Payments()[0].ListSaltedTransfers()
	for index := range byte(splitTransferCount) {
		preconfirmation, finality := c.buildSplitProofs(index)
		require.NoError(t, verifier.Verify(preconfirmation))
		require.NoError(t, verifier.VerifyPaymentProof(&proof.PaymentProof{Finality: finality}))
		encoded := string(c.encodeJSON(finality))
		for otherIndex, other := range salted {
			for _, secret := range []string{hexutil.Encode(other.Salt[:]), hexutil.Encode(other.To[:]) + `"`} {
				require.Equal(t, otherIndex == int(index), strings.Contains(encoded, secret), "transfer %d in the proof of %d", otherIndex, index)
			}
		}
	}
}

// A history file of the bench holds proofs in this encoding.
func TestProofsSurviveEncodingGob(t *testing.T) {
	c := newActivatedChain(t)
	undisclosed, _ := c.buildSplitProofs()
	undisclosed.Producer.Index = 0
	_, disclosed := c.buildSplitProofs(1)
	disclosed.Transfers.Disclosed[0].Value = new(hexutil.U256)
	expected := []proof.PaymentProof{{Preconfirmation: undisclosed}, {Finality: disclosed}}
	var buffer bytes.Buffer
	require.NoError(t, gob.NewEncoder(&buffer).Encode(expected))
	var actual []proof.PaymentProof
	require.NoError(t, gob.NewDecoder(&buffer).Decode(&actual))
	require.Equal(t, expected, actual)
}
