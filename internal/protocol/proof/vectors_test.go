package proof_test

import (
	"encoding/json"
	"flag"
	"maps"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const vectorsPath = "../../../docs/formats/proof-vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "write the published vectors before checking them")

// vectorFile is the published file. The TypeScript package's tests read it too.
type vectorFile struct {
	Genesis     json.RawMessage `json:"genesis"`
	GenesisHash common.Hash     `json:"genesisHash"`
	Valid       []vector        `json:"valid"`
	Invalid     []vector        `json:"invalid"`
	Transfers   []vector        `json:"transfers"`
	Scenarios   []scenario      `json:"scenarios"`
}

type vector struct {
	Name string `json:"name"`
	// Payment is what a valid proof establishes.
	Payment *provenPayment  `json:"payment,omitempty"`
	Proof   json.RawMessage `json:"proof"`
}

type provenPayment struct {
	Hash             common.Hash    `json:"hash"`
	Status           string         `json:"status"`
	BlockNumber      hexutil.Uint64 `json:"blockNumber"`
	TransactionIndex hexutil.Uint64 `json:"transactionIndex"`
	From             common.Address `json:"from"`
	To               common.Address `json:"to"`
	Value            *hexutil.Big   `json:"value"`
	Memo             hexutil.Bytes  `json:"memo"`
	RawTransaction   hexutil.Bytes  `json:"rawTransaction"`
}

func TestPublishedVectors(t *testing.T) {
	require.NotEmpty(t, checkVectorFile(t, vectorsPath, buildVectors).Transfers)
}

func checkVectorFile(t *testing.T, path string, build func(*testing.T) vectorFile) vectorFile {
	if *updateVectors {
		contents, err := json.MarshalIndent(build(t), "", " ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(contents, '\n'), 0o644))
	}
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var file vectorFile
	require.NoError(t, json.Unmarshal(contents, &file))
	genesis, err := chain.ParseGenesis(file.Genesis)
	require.NoError(t, err)
	require.Equal(t, file.GenesisHash, genesis.ComputeHash())
	verifier, err := proof.NewVerifier(genesis)
	require.NoError(t, err)

	require.NotEmpty(t, file.Valid)
	for _, valid := range file.Valid {
		parsed, err := proof.ParsePaymentProof(valid.Proof)
		require.NoError(t, err, valid.Name)
		assert.NoError(t, verifier.VerifyPaymentProof(parsed), valid.Name)
		expected := valid.Payment
		assert.Equal(t, proof.Claim{TransactionHash: expected.Hash, BlockNumber: expected.BlockNumber, TransactionIndex: expected.TransactionIndex}, parsed.GetClaim(), valid.Name)
		assert.Equal(t, expected.Status == "final", parsed.Finality != nil, valid.Name)
	}
	for _, valid := range file.Transfers {
		parsed, err := proof.ParsePaymentProof(valid.Proof)
		require.NoError(t, err, valid.Name)
		assert.NoError(t, verifier.VerifyPaymentProof(parsed), valid.Name)
	}
	require.NotEmpty(t, file.Invalid)
	for _, invalid := range file.Invalid {
		parsed, err := proof.ParsePaymentProof(invalid.Proof)
		if err == nil {
			err = verifier.VerifyPaymentProof(parsed)
		}
		assert.ErrorIs(t, err, proof.ErrInvalid, invalid.Name)
	}
	checkScenarios(t, genesis, file.Scenarios)
	return file
}

// vectorChain has block 1 with one payment, and block 2 with batches of 3, 4 and 6.
type vectorChain struct {
	t       *testing.T
	network *chainfixture.Network
	branch  *chainfixture.Branch
	batches []*chain.Entry
}

func newVectorChain(t *testing.T, network *chainfixture.Network) *vectorChain {
	c := &vectorChain{t: t, network: network, branch: network.NewBranch()}
	for _, batchSizes := range [][]int{{1}, {3, 4, 6}} {
		for _, size := range batchSizes {
			transfers := make([]chainfixture.Transfer, size)
			for index := range transfers {
				transfers[index] = chainfixture.Transfer{Sender: uint64(index), Receiver: 15, Value: int64(100 * index), Memo: []byte("invoice")[:index]}
			}
			c.batches = append(c.batches, c.branch.AddTransfers(transfers...))
		}
		c.branch.Seal()
		c.branch.OpenQuorumEpoch()
	}
	return c
}

// buildPreconfirmation proves index with a promise for one batch. Broker i acknowledges the batch acknowledged[i].
func (c *vectorChain) buildPreconfirmation(index uint32, promised int, acknowledged ...int) *proof.Preconfirmation {
	var entries []*chain.Entry
	for _, batch := range acknowledged {
		entries = append(entries, c.batches[batch])
	}
	preconfirmation, err := proof.Build(c.branch.Blocks[c.batches[promised].Block].Entries, c.network.Certify(c.batches[promised], entries...), index)
	require.NoError(c.t, err)
	return preconfirmation
}

func (c *vectorChain) buildFinality(blockNumber uint64, index uint32, producers ...uint8) *proof.Finality {
	block := c.branch.Blocks[blockNumber]
	signatures := c.network.SignFinality(chain.SummarizeBlock(block.SealEntry()), producers...).Signatures
	finality, err := new(proof.Cache).BuildFinality(block.SealEntry(), signatures, index, func() ([]*chain.Entry, error) { return block.Entries, nil })
	require.NoError(c.t, err)
	return finality
}

func (c *vectorChain) encodeJSON(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	require.NoError(c.t, err)
	return encoded
}

func (c *vectorChain) newValidVector(name string, valid proof.PaymentProof) vector {
	claim, status := valid.GetClaim(), "preconfirmed"
	if valid.Finality != nil {
		status = "final"
	}
	result := vector{Name: name, Proof: c.encodeJSON(valid)}
	for index, payment := range chain.IteratePayments(c.branch.Blocks[claim.BlockNumber].Entries) {
		if index == uint32(claim.TransactionIndex) {
			var transaction types.Transaction
			require.NoError(c.t, transaction.UnmarshalBinary(payment.Raw))
			result.Payment = &provenPayment{
				Hash: payment.Hash, Status: status, BlockNumber: claim.BlockNumber, TransactionIndex: claim.TransactionIndex,
				From: payment.Sender, To: payment.To, Value: (*hexutil.Big)(transaction.Value()), Memo: transaction.Data(), RawTransaction: payment.Raw,
			}
		}
	}
	return result
}

// addGroupOrder makes the scalar of an Ed25519 signature non-canonical, without changing its value in the group.
func addGroupOrder(signature []byte) {
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := signature[32:]
	slices.Reverse(scalar)
	groupOrder.Add(groupOrder, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
}

func (c *vectorChain) listPreconfirmationChanges(otherChain *vectorChain) map[string]func(*proof.Preconfirmation) {
	promised := c.batches[2].Prefix()
	return map[string]func(*proof.Preconfirmation){
		"later version":            func(p *proof.Preconfirmation) { p.Version++ },
		"other transaction":        func(p *proof.Preconfirmation) { p.TransactionHash[0]++ },
		"other block":              func(p *proof.Preconfirmation) { p.BlockNumber++ },
		"other index":              func(p *proof.Preconfirmation) { p.TransactionIndex-- },
		"index plus 2^32":          func(p *proof.Preconfirmation) { p.TransactionIndex += 1 << 32 },
		"other chain":              func(p *proof.Preconfirmation) { *p = *otherChain.buildPreconfirmation(5, 2, 2, 3, 3) },
		"two acks of five brokers": func(p *proof.Preconfirmation) { p.BrokerAcks = p.BrokerAcks[:2] },
		"one broker twice":         func(p *proof.Preconfirmation) { p.BrokerAcks[2] = p.BrokerAcks[1] },
		"acks out of order":        func(p *proof.Preconfirmation) { slices.Reverse(p.BrokerAcks) },
		"broker plus 256":          func(p *proof.Preconfirmation) { p.BrokerAcks[2].Broker += 256 },
		"damaged ack":              func(p *proof.Preconfirmation) { p.BrokerAcks[2].Signature[0]++ },
		"missing path":             func(p *proof.Preconfirmation) { p.Paths = p.Paths[:1] },
		"paths out of order":       func(p *proof.Preconfirmation) { slices.Reverse(p.Paths) },
		"non-canonical signature":  func(p *proof.Preconfirmation) { addGroupOrder(p.Promise.Signature) },
		"unused path": func(p *proof.Preconfirmation) {
			p.BrokerAcks = c.buildPreconfirmation(5, 2, 2, 2, 2).BrokerAcks
		},
		"promise by a producer that does not own the epoch": func(p *proof.Preconfirmation) {
			p.Promise.Signature = new(c.network.Producers[0].Sign(chain.DomainCertificate, 0, promised.Statement(0)))[:]
		},
		"promise in the domain of an ack": func(p *proof.Preconfirmation) {
			p.Promise.Signature = new(c.network.Producers[c.network.Genesis.Members().GetEpochOwner(promised.Position.Epoch)].Sign(chain.DomainBrokerAck, 0, promised.Statement(c.network.Genesis.Members().GetEpochOwner(promised.Position.Epoch))))[:]
		},
		"inner node as the transaction": func(p *proof.Preconfirmation) {
			p.TransactionHash = chain.HashChildren(p.Paths[0].Siblings[0], p.TransactionHash)
			p.Paths[0].Siblings, p.Paths[1].Siblings = p.Paths[0].Siblings[1:], p.Paths[1].Siblings[1:]
		},
	}
}

func (c *vectorChain) listFinalityChanges(otherChain *vectorChain) map[string]func(*proof.Finality) {
	replaceTransaction := func(f *proof.Finality) {
		var header types.Header
		require.NoError(c.t, rlp.DecodeBytes(f.Header, &header))
		header.MixDigest = common.Hash{1}
		f.TransactionHash, f.TransactionIndex, f.Header = header.MixDigest, 0, chain.MustEncodeRLP(&header)
	}
	return map[string]func(*proof.Finality){
		"later version":           func(f *proof.Finality) { f.Version++ },
		"other type":              func(f *proof.Finality) { f.Type = "provisional" },
		"other transaction":       func(f *proof.Finality) { f.TransactionHash[0]++ },
		"other block":             func(f *proof.Finality) { f.BlockNumber++ },
		"other index":             func(f *proof.Finality) { f.TransactionIndex-- },
		"other count":             func(f *proof.Finality) { f.TransactionCount++ },
		"count plus 2^32":         func(f *proof.Finality) { f.TransactionCount += 1 << 32 },
		"other chain":             func(f *proof.Finality) { *f = *otherChain.buildFinality(2, 5, 0, 2) },
		"one signature":           func(f *proof.Finality) { f.Signatures = f.Signatures[:1] },
		"one producer twice":      func(f *proof.Finality) { f.Signatures[1] = f.Signatures[0] },
		"signatures out of order": func(f *proof.Finality) { slices.Reverse(f.Signatures) },
		"producer plus 256":       func(f *proof.Finality) { f.Signatures[1].Producer += 256 },
		"damaged signature":       func(f *proof.Finality) { f.Signatures[1].Signature[0]++ },
		"non-canonical signature": func(f *proof.Finality) { addGroupOrder(f.Signatures[0].Signature) },
		"extra sibling":           func(f *proof.Finality) { f.Siblings = append([]common.Hash{{}}, f.Siblings...) },
		"index equal to the count": func(f *proof.Finality) {
			*f = *c.buildFinality(2, 12, 0, 2)
			f.TransactionIndex++
		},
		"header that is not the signed one": func(f *proof.Finality) {
			*f = *c.buildFinality(1, 0, 0, 2)
			replaceTransaction(f)
		},
		"block hash that is not the signed one": func(f *proof.Finality) {
			*f = *c.buildFinality(1, 0, 0, 2)
			replaceTransaction(f)
			f.BlockHash = crypto.Keccak256Hash(f.Header)
		},
		"root as the only transaction": func(f *proof.Finality) {
			f.TransactionHash, f.TransactionIndex, f.Path = c.batches[3].PaymentsRoot, 0, proof.Path{TransactionCount: 1, Siblings: []common.Hash{}}
		},
	}
}

// buildInvalidVectors applies each change to a new proof, and then breaks the JSON form in the ways that no struct can hold.
func buildInvalidVectors[Proof any](c *vectorChain, kind string, build func() *Proof, changes map[string]func(*Proof)) (vectors []vector) {
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		changed := build()
		changes[name](changed)
		vectors = append(vectors, vector{Name: kind + ": " + name, Proof: c.encodeJSON(changed)})
	}
	for _, field := range []struct {
		vectorName, name string
		value            any
	}{
		{"unknown field", "value", "0x64"},
		{"quantity with a leading zero", "blockNumber", "0x02"},
		{"quantity as a number", "blockNumber", 2},
	} {
		var fields map[string]any
		require.NoError(c.t, json.Unmarshal(c.encodeJSON(build()), &fields))
		fields[field.name] = field.value
		vectors = append(vectors, vector{Name: kind + ": " + field.vectorName, Proof: c.encodeJSON(fields)})
	}
	return vectors
}

func buildVectors(t *testing.T) vectorFile {
	c, otherChain := newVectorChain(t, chainfixture.NewVersion1Network(1)), newVectorChain(t, chainfixture.NewVersion1Network(2))
	activated := newActivatedChain(t)
	return vectorFile{
		Genesis: c.encodeJSON(c.network.Genesis), GenesisHash: c.network.Genesis.ComputeHash(),
		Valid: []vector{
			c.newValidVector("preconfirmation: the only payment", proof.PaymentProof{Preconfirmation: c.buildPreconfirmation(0, 0, 0, 0, 0)}),
			c.newValidVector("preconfirmation: two paths", proof.PaymentProof{Preconfirmation: c.buildPreconfirmation(5, 2, 2, 3, 3)}),
			c.newValidVector("preconfirmation: five acks and three paths", proof.PaymentProof{Preconfirmation: c.buildPreconfirmation(2, 1, 3, 1, 2, 2, 3)}),
			c.newValidVector("finality: the only payment", proof.PaymentProof{Finality: c.buildFinality(1, 0, 0, 1)}),
			c.newValidVector("finality: an inner payment", proof.PaymentProof{Finality: c.buildFinality(2, 5, 0, 2)}),
			c.newValidVector("finality: the last payment of an unbalanced tree", proof.PaymentProof{Finality: c.buildFinality(2, 12, 1, 2)}),
			activated.newValidVector("preconfirmation: version 3", proof.PaymentProof{Preconfirmation: activated.buildPreconfirmation(0, 0, 0, 0, 0)}),
			activated.newValidVector("finality: version 3", proof.PaymentProof{Finality: activated.buildFinality(activationHeight, 0, 0, 2)}),
		},
		Transfers: activated.listTransferVectors(),
		Scenarios: buildScenarios(t),
		Invalid: slices.Concat(
			[]vector{{Name: "null", Proof: json.RawMessage("null")}, {Name: "empty object", Proof: json.RawMessage("{}")}},
			buildInvalidVectors(c, "preconfirmation", func() *proof.Preconfirmation { return c.buildPreconfirmation(5, 2, 2, 3, 3) }, c.listPreconfirmationChanges(otherChain)),
			buildInvalidVectors(c, "finality", func() *proof.Finality { return c.buildFinality(2, 5, 0, 2) }, c.listFinalityChanges(otherChain)),
			activated.listInvalidVectorsOfVersion3(),
		),
	}
}
