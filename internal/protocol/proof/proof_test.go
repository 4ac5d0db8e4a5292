package proof_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var network = chainfixture.NewVersion1Network(1)

var unsignedTransfer = chain.MustEncodeRLP([]any{"", "", "", common.Address{}, "", "", "", "", ""})

// buildBlock returns an open entry and one batch per element of batchSizes. The payments differ only in Hash.
func buildBlock(salt byte, batchSizes ...int) []*chain.Entry {
	entries := []*chain.Entry{network.NewBranch().Head()}
	var accumulator chain.Accumulator
	for _, size := range batchSizes {
		parent := entries[len(entries)-1]
		payments := make([]*chain.Payment, size)
		for offset := range payments {
			payments[offset] = &chain.Payment{Raw: unsignedTransfer}
			payments[offset].Hash[31] = salt
			binary.BigEndian.PutUint32(payments[offset].Hash[:], parent.Count+uint32(offset))
		}
		entries = append(entries, chain.NewBatch(chain.NewChildHeader(parent, chain.KindBatch), payments, &accumulator, chain.NullSigner{}))
	}
	return entries
}

func buildExample(t testing.TB) *proof.Preconfirmation {
	entries := buildBlock(0, 3, 4, 6)
	preconfirmation, err := proof.Build(entries, network.Certify(entries[2], entries[2], entries[3], entries[3]), 5)
	require.NoError(t, err)
	return preconfirmation
}

func TestEveryIndexOfEveryPrefixVerifies(t *testing.T) {
	entries := buildBlock(0, slices.Repeat([]int{1}, 34)...)
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(t, err)
	cache := new(proof.Cache)
	for count := 1; count < len(entries); count++ {
		newest := entries[min(count+3, len(entries)-1)]
		certificate := network.Certify(entries[count], newest, entries[count], newest)
		for index := range uint32(count) {
			preconfirmation, err := cache.Build(entries[:newest.Offset+1], certificate, index)
			require.NoError(t, err)
			require.NoError(t, verifier.Verify(preconfirmation))
			require.Equal(t, entries[index+1].Payments()[0].Hash, preconfirmation.TransactionHash)
			require.EqualValues(t, index, preconfirmation.TransactionIndex)
			require.LessOrEqual(t, len(preconfirmation.Paths), 2, "statements with equal counts share a path")
		}
	}
}

// generateMutations returns every variant of a JSON value with one digit changed, one field or
// element removed, one element repeated, or two elements swapped.
func generateMutations(value any) []any {
	var mutations []any
	switch typed := value.(type) {
	case string:
		for _, index := range []int{2, len(typed) - 1} {
			for _, digit := range "0123456789abcdef" {
				if rune(typed[index]) != digit {
					mutations = append(mutations, typed[:index]+string(digit)+typed[index+1:])
				}
			}
		}
		// The suffixes raise a quantity past 8 and 32 bits; the prefixes keep its low bits.
		mutations = append(mutations, typed+"00", typed+"00000000", "0x10"+typed[2:], "0x10000000"+typed[2:])
	case map[string]any:
		for key, field := range typed {
			for _, mutation := range generateMutations(field) {
				changed := maps.Clone(typed)
				changed[key] = mutation
				mutations = append(mutations, changed)
			}
			// An absent quantity decodes as zero, which changes nothing if it was zero.
			if field != "0x0" {
				changed := maps.Clone(typed)
				delete(changed, key)
				mutations = append(mutations, changed)
			}
		}
	case []any:
		for index, element := range typed {
			for _, mutation := range generateMutations(element) {
				mutations = append(mutations, slices.Replace(slices.Clone(typed), index, index+1, mutation))
			}
			swapped := slices.Clone(typed)
			swapped[index], swapped[(index+1)%len(typed)] = typed[(index+1)%len(typed)], element
			mutations = append(mutations, swapped,
				slices.Delete(slices.Clone(typed), index, index+1), slices.Insert(slices.Clone(typed), index, element))
		}
	}
	return mutations
}

// buildFinalityExample returns the finality proof of index among count payments, signed by producers.
func buildFinalityExample(t testing.TB, index, count int, producers ...uint8) *proof.Finality {
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	branch.AddTransfers(make([]chainfixture.Transfer, count)...)
	branch.Seal()
	block := branch.Blocks[1]
	finality, err := new(proof.Cache).BuildFinality(block.SealEntry(), network.SignFinality(chain.SummarizeBlock(block.SealEntry()), producers...).Signatures,
		uint32(index), func() ([]*chain.Entry, error) { return block.Entries, nil })
	require.NoError(t, err)
	return finality
}

func TestFinalityProofOfEveryIndexVerifies(t *testing.T) {
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(t, err)
	for count := 1; count <= 9; count++ {
		for index := range count {
			require.NoError(t, verifier.VerifyPaymentProof(&proof.PaymentProof{Finality: buildFinalityExample(t, index, count, uint8(index%2), 2)}))
		}
	}
}

func TestFinalityProofNeedsTwoProducersOfItsGenesis(t *testing.T) {
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(t, err)
	otherVerifier, err := proof.NewVerifier(chainfixture.NewVersion1Network(2).Genesis)
	require.NoError(t, err)
	build := func(producers ...uint8) *proof.PaymentProof {
		return &proof.PaymentProof{Finality: buildFinalityExample(t, 0, 4, producers...)}
	}
	assert.ErrorContains(t, verifier.VerifyPaymentProof(build(1)), "1 signatures")
	assert.ErrorContains(t, verifier.VerifyPaymentProof(build(1, 1)), "ascending indexes")
	assert.ErrorContains(t, otherVerifier.VerifyPaymentProof(build(0, 1)), "did not sign")

	inner := build(0, 1).Finality
	inner.TransactionHash, inner.Siblings = chain.HashChildren(inner.TransactionHash, inner.Siblings[0]), inner.Siblings[1:]
	assert.ErrorContains(t, verifier.VerifyPaymentProof(&proof.PaymentProof{Finality: inner}), "not the depth")
	inner.TransactionCount = 2
	assert.ErrorContains(t, verifier.VerifyPaymentProof(&proof.PaymentProof{Finality: inner}), "did not sign")
}

func TestChangingAnyFieldFails(t *testing.T) {
	t.Run("preconfirmation", func(t *testing.T) { requireEveryMutationFails(t, buildExample(t), 1000) })
	t.Run("finality", func(t *testing.T) { requireEveryMutationFails(t, buildFinalityExample(t, 5, 13, 0, 2), 400) })
}

func requireEveryMutationFails(t *testing.T, example any, minMutationCount int) {
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(t, err)
	verifyJSON := func(document any) error {
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		parsed, err := proof.ParsePaymentProof(encoded)
		if err != nil {
			return err
		}
		return verifier.VerifyPaymentProof(parsed)
	}
	encoded, err := json.Marshal(example)
	require.NoError(t, err)
	var document any
	require.NoError(t, json.Unmarshal(encoded, &document))
	require.NoError(t, verifyJSON(document))

	mutations := generateMutations(document)
	require.Greater(t, len(mutations), minMutationCount)
	for _, mutation := range mutations {
		require.ErrorIs(t, verifyJSON(mutation), proof.ErrInvalid, "%v", mutation)
	}
}

func TestVerifyRefuses(t *testing.T) {
	entries := buildBlock(0, 4)
	batch := entries[1]
	duplicate := network.Certify(batch, batch, batch, batch)
	duplicate.Acks[2] = duplicate.Acks[1]
	wrongProducer := network.Certify(batch, batch, batch, batch)
	wrongProducer.Signature = network.Producers[0].Sign(chain.DomainCertificate, 0, batch.Prefix().Statement(0))
	for expected, certificate := range map[string]*chain.Certificate{
		"2 broker acks":              network.Certify(batch, batch, batch),
		"expected ascending indexes": duplicate,
		"producer 1 of this genesis": wrongProducer,
		"did not sign the promise":   chainfixture.NewVersion1Network(2).Certify(batch, batch, batch, batch),
	} {
		preconfirmation, err := proof.Build(entries, certificate, 1)
		require.NoError(t, err)
		assert.ErrorContains(t, proof.Verify(network.Genesis, preconfirmation), expected)
	}
}

func TestInnerNodeDoesNotPassAsPayment(t *testing.T) {
	entries := buildBlock(0, 4)
	preconfirmation, err := proof.Build(entries, network.Certify(entries[1], entries[1], entries[1], entries[1]), 0)
	require.NoError(t, err)
	path := &preconfirmation.Paths[0]
	preconfirmation.TransactionHash = chain.HashChildren(preconfirmation.TransactionHash, path.Siblings[0])
	path.Siblings = path.Siblings[1:]
	assert.ErrorContains(t, proof.Verify(network.Genesis, preconfirmation), "not the depth")
}

func TestBuildRefuses(t *testing.T) {
	entries := buildBlock(0, 2, 2, 2)
	certificate := network.Certify(entries[2], entries[2], entries[2], entries[3])
	_, err := proof.Build(entries, certificate, 4)
	assert.ErrorIs(t, err, proof.ErrNotCovered)
	_, err = proof.Build(entries, nil, 0)
	assert.ErrorIs(t, err, proof.ErrNotCovered)
	_, err = proof.Build(buildBlock(1, 2, 2, 2), certificate, 0)
	assert.ErrorIs(t, err, proof.ErrNotCovered)
	_, err = proof.Build(entries[:3], certificate, 0)
	assert.ErrorIs(t, err, proof.ErrEntriesMissing)
}

func TestCacheServesCompetingVersionsOfOneBlock(t *testing.T) {
	cache := new(proof.Cache)
	var group sync.WaitGroup
	for salt := range byte(4) {
		entries := buildBlock(salt, 5, 10+int(salt))
		group.Go(func() {
			for attempt := range 50 {
				last := entries[1+attempt%2]
				preconfirmation, err := cache.Build(entries[:last.Offset+1], network.Certify(last, last, last, last), 3)
				if assert.NoError(t, err) {
					assert.Equal(t, salt, preconfirmation.TransactionHash[31])
					assert.NoError(t, proof.Verify(network.Genesis, preconfirmation))
				}
			}
		})
	}
	group.Wait()
}

// FuzzParse checks that no document verifies unless it makes the claim of the signed one.
func FuzzParse(f *testing.F) {
	examples := []*proof.PaymentProof{{Preconfirmation: buildExample(f)}, {Finality: buildFinalityExample(f, 5, 13, 0, 2)}}
	for _, example := range examples {
		encoded, err := json.Marshal(example)
		require.NoError(f, err)
		f.Add(encoded)
	}
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, document []byte) {
		if parsed, err := proof.ParsePaymentProof(document); err == nil && verifier.VerifyPaymentProof(parsed) == nil {
			require.Contains(t, examples, parsed)
		}
	})
}

func BenchmarkProof(b *testing.B) {
	verifier, err := proof.NewVerifier(network.Genesis)
	require.NoError(b, err)
	for _, paymentCount := range []int{3_000, 100_000} {
		entries := buildBlock(0, slices.Repeat([]int{50}, paymentCount/50)...)
		newest := entries[len(entries)-3:]
		certificate := network.Certify(newest[0], newest[0], newest[1], newest[1])
		cache := new(proof.Cache)
		preconfirmation, err := cache.Build(entries, certificate, 1234)
		require.NoError(b, err)
		encoded, err := json.Marshal(preconfirmation)
		require.NoError(b, err)
		for name, run := range map[string]func() error{
			"uncached": func() error { _, err := proof.Build(entries, certificate, 1234); return err },
			"cached":   func() error { _, err := cache.Build(entries, certificate, 1234); return err },
			"verify":   func() error { return verifier.Verify(preconfirmation) },
		} {
			b.Run(fmt.Sprintf("%s/%d", name, paymentCount), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, run())
				}
				b.ReportMetric(float64(len(encoded)), "json-bytes")
			})
		}
	}
}
