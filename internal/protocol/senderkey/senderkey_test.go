package senderkey

import (
	"crypto/ecdsa"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func convertToBig(a element) *big.Int { return (&uint256.Int{a.l0, a.l1, a.l2, a.l3}).ToBig() }

func requireCongruent(t *testing.T, expected *big.Int, actual element, operands ...element) {
	if expected.Mod(expected, fieldPrime).Cmp(convertToBig(normalize(actual))) != 0 {
		t.Fatalf("the operands %x give %x, expected %x", operands, actual, expected)
	}
}

func checkFieldOperations(t *testing.T, a, b element) {
	requireCongruent(t, new(big.Int).Mul(convertToBig(a), convertToBig(b)), multiply(a, b), a, b)
	requireCongruent(t, new(big.Int).Sub(convertToBig(a), convertToBig(b)), subtract(a, b), a, b)
}

// Random operands almost never reach the last carries, so every pair of operands made of extreme limbs is tried too.
func TestFieldMatchesBigInt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var operands []element
	for _, l0 := range []uint64{0, 1, foldFactor - 1, foldFactor, math.MaxUint64 - foldFactor, math.MaxUint64 - foldFactor + 1, math.MaxUint64 - 1, math.MaxUint64} {
		limbs := []uint64{0, 1 << 63, math.MaxUint64}
		for index := range 27 {
			operands = append(operands, element{l0, limbs[index%3], limbs[index/3%3], limbs[index/9]})
		}
	}
	for range 100 {
		operands = append(operands, element{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()})
	}
	for _, a := range operands {
		for _, b := range operands {
			checkFieldOperations(t, a, b)
		}
	}
	// A small product of large operands wraps in the last fold.
	for index, a := range operands {
		if inverse := new(big.Int).ModInverse(convertToBig(a), fieldPrime); inverse != nil {
			inverse.Mul(inverse, new(big.Int).Lsh(big.NewInt(foldFactor), uint(index%36))).Mod(inverse, fieldPrime)
			checkFieldOperations(t, a, newElement(*uint256.MustFromBig(inverse)))
		}
	}
}

func FuzzField(f *testing.F) {
	f.Add(make([]byte, 32), fieldPrime.Bytes())
	f.Fuzz(func(t *testing.T, a, b []byte) {
		checkFieldOperations(t, newElement(*new(uint256.Int).SetBytes(a)), newElement(*new(uint256.Int).SetBytes(b)))
	})
}

func TestTermsAddUpToTheProduct(t *testing.T) {
	_, generator := secp256k1.Generators()
	tables := []*multipleTable{getGeneratorTable(), newMultipleTable(&generator, keyWindowBits)}
	limbs := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 1 << 63, math.MaxInt64, math.MaxUint64, 0x4081020408102040}))
	rapid.Check(t, func(t *rapid.T) {
		number := uint256.Int(rapid.SliceOfN(limbs, 4, 4).Draw(t, "limbs"))
		var scalar fr.Element
		scalar.SetBigInt(number.ToBig())
		expected := new(secp256k1.G1Affine).ScalarMultiplicationBase(scalar.BigInt(new(big.Int)))
		for _, table := range tables {
			var sum secp256k1.G1Jac
			for _, term := range table.appendTerms(nil, scalar) {
				var converted secp256k1.G1Affine
				converted.X.SetBigInt(convertToBig(term.x))
				converted.Y.SetBigInt(convertToBig(term.y))
				sum.AddMixed(&converted)
			}
			require.Equal(t, expected, new(secp256k1.G1Affine).FromJacobian(&sum))
		}
	})
}

type signer struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func newSigner(index int) signer {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "key ", index)))
	return signer{key, crypto.PubkeyToAddress(key.PublicKey)}
}

func (s signer) signDigest(digest common.Hash) Check {
	signature, err := crypto.Sign(digest[:], s.key)
	if err != nil {
		panic(err)
	}
	return Check{Signature: chain.SenderSignature{Digest: digest, Bytes: [crypto.SignatureLength]byte(signature)}, LikelySender: s.address}
}

func (s signer) signNumber(number int) Check {
	return s.signDigest(crypto.Keccak256Hash(fmt.Append(nil, number)))
}

func (s signer) admitTo(cache *Cache) {
	check := s.signNumber(0)
	for range admissionCount {
		cache.FindSenders([]Check{check})
	}
	cache.builds.Wait()
}

// requireRecoveredSenders compares the results with libsecp256k1's, and returns the number that needed no recovery.
func requireRecoveredSenders(t *testing.T, cache *Cache, checks []Check) int {
	confirmedCount := cache.FindSenders(checks)
	for index, check := range checks {
		key, err := crypto.SigToPub(check.Signature.Digest[:], check.Signature.Bytes[:])
		if err != nil {
			require.ErrorIs(t, check.Error, chain.ErrInvalidSender, "index %d", index)
		} else {
			require.NoError(t, check.Error, "index %d", index)
			require.Equal(t, crypto.PubkeyToAddress(*key), check.Sender, "index %d", index)
		}
	}
	return confirmedCount
}

func TestBadSignatureOrGuessAtEveryIndexGivesTheRecoveredSender(t *testing.T) {
	cache, signers := new(Cache), []signer{newSigner(0), newSigner(1), newSigner(2)}
	for _, signer := range signers {
		signer.admitTo(cache)
	}
	negateS := func(check *Check) {
		var s fr.Element
		encoded := s.Neg(s.SetBytes(check.Signature.Bytes[32:64])).Bytes()
		copy(check.Signature.Bytes[32:], encoded[:])
	}
	for name, corrupt := range map[string]func(*Check){
		"digest":      func(check *Check) { check.Signature.Digest[31] ^= 1 },
		"r":           func(check *Check) { check.Signature.Bytes[31] ^= 1 },
		"s":           func(check *Check) { check.Signature.Bytes[63] ^= 1 },
		"recovery ID": func(check *Check) { check.Signature.Bytes[64] ^= 1 },
		"negated s":   negateS,
		"zero r":      func(check *Check) { clear(check.Signature.Bytes[:32]) },
		"zero s":      func(check *Check) { clear(check.Signature.Bytes[32:64]) },
		"no guess":    func(check *Check) { check.LikelySender = common.Address{} },
		"wrong guess": func(check *Check) {
			if check.LikelySender == signers[0].address {
				check.LikelySender = signers[1].address
			} else {
				check.LikelySender = signers[0].address
			}
		},
	} {
		const checkCount = 16
		for badIndex := range checkCount {
			checks := make([]Check, checkCount)
			for index := range checks {
				checks[index] = signers[index%len(signers)].signNumber(badIndex*checkCount + index)
			}
			corrupt(&checks[badIndex])
			require.Equal(t, checkCount-1, requireRecoveredSenders(t, cache, checks), "%s at index %d", name, badIndex)
		}
	}
}

// Each of these pairs would pass a test of the sum of its two equations.
func TestErrorsThatCancelAreFound(t *testing.T) {
	cache, sender := new(Cache), newSigner(0)
	sender.admitTo(cache)
	raised, lowered := sender.signDigest(common.Hash{31: 8}), sender.signDigest(common.Hash{31: 8})
	raised.Signature.Digest[31]++
	lowered.Signature.Digest[31]--
	require.Zero(t, requireRecoveredSenders(t, cache, []Check{raised, lowered}))
}

func TestSpecialCasesOfTheAdditionGiveTheRecoveredSender(t *testing.T) {
	// The key is the generator, so a digest of r or of -r makes the two products equal or opposite.
	cache, key := new(Cache), crypto.ToECDSAUnsafe(common.Hash{31: 1}.Bytes())
	sender := signer{key, crypto.PubkeyToAddress(key.PublicKey)}
	sender.admitTo(cache)
	checks := []Check{sender.signDigest(common.Hash{}), sender.signDigest(common.MaxHash)}
	require.Equal(t, len(checks), requireRecoveredSenders(t, cache, checks))

	_, generator := secp256k1.Generators()
	for multiple := range int64(16) {
		noncePoint := new(secp256k1.G1Affine).ScalarMultiplication(&generator, big.NewInt(multiple+1))
		x := noncePoint.X.Bytes()
		var negated fr.Element
		for _, digest := range []common.Hash{x, negated.Neg(negated.SetBytes(x[:])).Bytes()} {
			for recoveryID := range byte(2) {
				// With s = r, both factors are 1 or -1.
				signature := chain.SenderSignature{Digest: digest, Bytes: [65]byte(append(append(x[:], x[:]...), recoveryID))}
				require.Zero(t, requireRecoveredSenders(t, cache, []Check{{Signature: signature, LikelySender: sender.address}}))
			}
		}
	}
}

func TestBurstWithoutGuessesNeedsOneRecoveryPerSender(t *testing.T) {
	cache, signers := new(Cache), []signer{newSigner(0), newSigner(1)}
	var checks []Check
	for index := range 20 {
		sender := signers[index%2]
		sender.admitTo(cache)
		checks = append(checks, Check{Signature: sender.signNumber(index).Signature, Nonce: uint64(100*(index%2) + index/2)})
	}
	// Another sender continues the first one's nonces.
	checks = append(checks, Check{Signature: newSigner(2).signNumber(0).Signature, Nonce: 10})
	require.Equal(t, 18, requireRecoveredSenders(t, cache, checks))
}

func TestOnlyFrequentSendersHaveATable(t *testing.T) {
	cache, frequent, idle := new(Cache), newSigner(0), newSigner(1)
	unguessed := frequent.signNumber(0)
	unguessed.LikelySender = idle.address
	for range admissionCount {
		cache.FindSenders([]Check{unguessed})
	}
	require.Zero(t, cache.CountTables())
	frequent.admitTo(cache)
	idle.admitTo(cache)
	for _, expectedCount := range []int{2, 1} {
		frequent.admitTo(cache)
		cache.mu.checkCount = periodCheckCount
		cache.FindSenders(nil)
		require.Equal(t, expectedCount, cache.CountTables())
	}
	require.Equal(t, 1, cache.FindSenders([]Check{frequent.signNumber(1), idle.signNumber(1)}))
}

func TestFullCacheMakesRoomAtTheEndOfAPeriod(t *testing.T) {
	cache := new(Cache)
	for index := range 2 * maxTableCount {
		for range admissionCount {
			cache.admitSender(common.Address(crypto.Keccak256(fmt.Append(nil, index))))
		}
	}
	require.Equal(t, maxTableCount, cache.CountTables())
	cache.endPeriodLocked()
	require.Equal(t, keptTableCount, cache.CountTables())
}

func BenchmarkFindSenders(b *testing.B) {
	cache, checks := new(Cache), make([]Check, 4096)
	for index := range 256 {
		sender := newSigner(index)
		sender.admitTo(cache)
		for number := index; number < len(checks); number += 256 {
			checks[number] = sender.signNumber(number)
		}
	}
	for name, getGuess := range map[string]func(index int) common.Address{
		"right": func(index int) common.Address { return checks[index].LikelySender },
		"wrong": func(index int) common.Address { return checks[index^1].LikelySender },
		"none":  func(int) common.Address { return common.Address{} },
	} {
		guessed := make([]Check, len(checks))
		for index := range guessed {
			guessed[index] = Check{Signature: checks[index].Signature, LikelySender: getGuess(index)}
		}
		for _, chunkCount := range []int{1, 4, 16} {
			b.Run(fmt.Sprintf("guess=%s/chunk=%d", name, chunkCount), func(b *testing.B) {
				for index := 0; index < b.N; index += chunkCount {
					cache.FindSenders(guessed[index%len(guessed):][:chunkCount])
				}
			})
		}
	}
}

func BenchmarkNewKeyTable(b *testing.B) {
	check := newSigner(0).signNumber(0)
	key, _, err := check.Signature.RecoverKey()
	require.NoError(b, err)
	for b.Loop() {
		newKeyTable(&key)
	}
}
