package ecrecover

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

var (
	bigOrder  = order.ToBig()
	lambda, _ = new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
)

func forEachInstructionSet(t *testing.T, run func(t *testing.T, w *workspace)) {
	if len(instructionSets) == 0 {
		t.Skip("the lanes need AVX2 and GOEXPERIMENT=simd")
	}
	for _, set := range instructionSets {
		t.Run(set.Name, func(t *testing.T) { run(t, newWorkspace(set)) })
	}
}

func drawScalar(random *rand.ChaCha8) *big.Int {
	var encoded [32]byte
	_, _ = random.Read(encoded[:])
	return reduceScalar(new(big.Int).SetBytes(encoded[:]))
}

func reduceScalar(scalar *big.Int) *big.Int { return scalar.Mod(scalar, bigOrder) }

func multiplyScalars(x, y *big.Int) *big.Int { return reduceScalar(new(big.Int).Mul(x, y)) }

func newRequest(digest, r, s *big.Int, recoveryID byte) Request {
	request := Request{Digest: common.BigToHash(digest)}
	r.FillBytes(request.Signature[:32])
	s.FillBytes(request.Signature[32:64])
	request.Signature[64] = recoveryID
	return request
}

// newChosenRequest returns a request whose key is pointScalar * R + generatorScalar * G, where R is nonce * G.
func newChosenRequest(nonce, pointScalar, generatorScalar *big.Int) Request {
	r, y := crypto.S256().ScalarBaseMult(nonce.Bytes())
	digest := multiplyScalars(new(big.Int).Neg(generatorScalar), r)
	return newRequest(digest, r, multiplyScalars(pointScalar, r), byte(y.Bit(0)))
}

func signRequests(t testing.TB, random *rand.ChaCha8, count int) []Request {
	requests := make([]Request, count)
	for index := range requests {
		key, err := crypto.ToECDSA(common.BigToHash(drawScalar(random)).Bytes())
		require.NoError(t, err)
		requests[index].Digest = common.BigToHash(drawScalar(random))
		signature, err := crypto.Sign(requests[index].Digest[:], key)
		require.NoError(t, err)
		copy(requests[index].Signature[:], signature)
	}
	return requests
}

// requireLibraryResults compares requests, after their recovery, with go-ethereum.
func requireLibraryResults(t testing.TB, requests []Request) {
	for _, request := range requests {
		var expected common.Address
		key, err := crypto.SigToPub(request.Digest[:], request.Signature[:])
		if err == nil {
			expected = crypto.PubkeyToAddress(*key)
		}
		if request.Address != expected || (request.Error == nil) != (err == nil) {
			t.Fatalf("digest %x, signature %x: got %s, %v; expected %s, %v",
				request.Digest, request.Signature, request.Address, request.Error, expected, err)
		}
	}
}

// checkInBatches recovers requests in batches of all sizes, and returns how many the lanes left to the library.
func checkInBatches(t testing.TB, w *workspace, requests []Request) (libraryCount int) {
	requests = slices.Clone(requests)
	for rest, size := requests, 1; len(rest) > 0; size = size%BatchCount + 1 {
		batch := rest[:min(size, len(rest))]
		rest = rest[len(batch):]
		w.recoverAddresses(batch)
		for lane := range batch {
			if w.needsLibrary[lane] {
				libraryCount++
			}
		}
	}
	requireLibraryResults(t, requests)
	return libraryCount
}

// checkAmongValid surrounds each of requests with valid signatures, which must stay in the lanes.
func checkAmongValid(t *testing.T, w *workspace, requests []Request) (libraryCount int) {
	libraryCount = checkInBatches(t, w, requests)
	random := rand.NewChaCha8([32]byte{1})
	mixed := append(signRequests(t, random, len(requests)), requests...)
	rand.New(random).Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
	require.Equal(t, libraryCount, checkInBatches(t, w, mixed))
	return libraryCount
}

func TestValidSignaturesStayInLanes(t *testing.T) {
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		require.Zero(t, uintptr(unsafe.Pointer(&w.temporaries))%64)
		require.Zero(t, checkInBatches(t, w, signRequests(t, rand.NewChaCha8([32]byte{}), 2000)))
	})
}

func TestBoundaryValues(t *testing.T) {
	var boundaries []*big.Int
	for _, base := range []*big.Int{
		big.NewInt(1), new(big.Int).Lsh(common.Big1, 128), new(big.Int).Rsh(bigOrder, 1), bigOrder, prime.ToBig(),
		new(big.Int).Sub(prime.ToBig(), bigOrder), new(big.Int).Sub(new(big.Int).Lsh(common.Big1, 256), common.Big2),
	} {
		for _, offset := range []int64{-1, 0, 1} {
			boundaries = append(boundaries, new(big.Int).Add(base, big.NewInt(offset)))
		}
	}
	boundaries = append(boundaries, new(big.Int).Sub(bigOrder, common.Big2))
	random := rand.NewChaCha8([32]byte{2})
	var requests []Request
	for _, first := range boundaries {
		for index, second := range boundaries {
			parity := byte(index % 2)
			requests = append(requests,
				newRequest(drawScalar(random), first, second, parity),
				newRequest(first, second, drawScalar(random), parity),
				newRequest(first, common.Big1, second, parity))
		}
		for _, recoveryID := range []byte{0, 1, 2, 3, 4, 27, 255} {
			requests = append(requests, newRequest(drawScalar(random), first, drawScalar(random), recoveryID))
		}
	}
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		require.Less(t, checkAmongValid(t, w, requests), len(requests)*9/10)
	})
}

// Half of all r are the x coordinate of no point.
func TestRandomBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	requests := make([]Request, 600)
	for index := range requests {
		requests[index] = newRequest(drawScalar(random), drawScalar(random), drawScalar(random), byte(index%2))
	}
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		require.InDelta(t, len(requests)/2, checkAmongValid(t, w, requests), 50)
	})
}

// These scalars have leading and trailing zero digits, and every digit at every other position.
func TestSparseScalars(t *testing.T) {
	random := rand.NewChaCha8([32]byte{4})
	var requests []Request
	for window := uint(0); window < pointWindowCount-1; window += 5 {
		for _, digit := range digitsByResidue[1:] {
			scalar := multiplyScalars(big.NewInt(int64(digit.value.b)), lambda)
			scalar.Lsh(scalar.Add(scalar, big.NewInt(int64(digit.value.a))), pointWindowBits*window)
			generatorScalar := new(big.Int).Lsh(big.NewInt(int64(digit.value.a)|1), 6*window)
			requests = append(requests, newChosenRequest(drawScalar(random), scalar, generatorScalar))
		}
	}
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		require.Zero(t, checkAmongValid(t, w, requests))
	})
}

// Each request makes the sum equal or opposite to the next term of the generator that the affine additions leave.
func TestExceptionalAdditions(t *testing.T) {
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		random := rand.NewChaCha8([32]byte{5})
		var requests []Request
		nonce, generatorScalar := drawScalar(random), drawScalar(random)
		w.recodeGeneratorScalar(0, *uint256.MustFromBig(generatorScalar))
		inverseNonce := new(big.Int).ModInverse(nonce, bigOrder)
		var terms []*big.Int
		for window, digits := range w.generatorDigits {
			term := big.NewInt((2*int64(digits[0].index) + 1) * (1 - 2*int64(digits[0].sign)))
			terms = append(terms, term.Lsh(term, uint(generatorWindowBits*window)))
		}
		for range levelCount {
			for index := range len(terms) / 2 {
				terms[index].Add(terms[index], terms[len(terms)-1-index])
			}
			terms = terms[:len(terms)-len(terms)/2]
		}
		partialSum := new(big.Int)
		for _, term := range terms {
			for _, target := range []*big.Int{term, new(big.Int).Neg(term)} {
				scalar := multiplyScalars(new(big.Int).Sub(target, partialSum), inverseNonce)
				requests = append(requests, newChosenRequest(nonce, scalar, generatorScalar))
			}
			partialSum.Add(partialSum, term)
		}
		require.Equal(t, generatorScalar, reduceScalar(partialSum))
		require.Equal(t, len(requests), checkAmongValid(t, w, requests))
	})
}

func TestAffineAdditionOfEqualXLeavesOnlyItsLaneToLibrary(t *testing.T) {
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		const exceptionalLane = 5
		w.recoverKeys(signRequests(t, rand.NewChaCha8([32]byte{10}), BatchCount))
		operands := w.operands
		additions := []addition{{&w.operands[0], &w.operands[1]}, {&w.operands[2], &w.operands[3]}}
		w.runAdditions(additions)
		expected := w.operands[0]
		w.operands = operands
		w.operands[3].x.CopyLane(exceptionalLane, &w.operands[2].x)
		w.runAdditions(additions)
		for lane := range BatchCount {
			require.Equal(t, lane == exceptionalLane, w.needsLibrary[lane])
			require.Equal(t, lane != exceptionalLane, expected.y.GetLane(lane) == w.operands[0].y.GetLane(lane))
		}
	})
}

func TestWrongScalarInverseGoesToLibrary(t *testing.T) {
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		w.scalarInverter.scale.SetOne()
		require.Equal(t, 40, checkInBatches(t, w, signRequests(t, rand.NewChaCha8([32]byte{11}), 40)))
	})
}

// The scalars are near the corners of the cell to which splitScalar reduces, where a and b are greatest.
func TestExtremeScalars(t *testing.T) {
	random := rand.NewChaCha8([32]byte{6})
	var requests []Request
	for index := range 400 {
		drawFraction := func(isNegative bool) *big.Int {
			fraction := big.NewInt(1<<19 - int64(random.Uint64()>>(64-index%16)))
			if isNegative {
				fraction.Neg(fraction)
			}
			return fraction
		}
		first, second := drawFraction(index&16 != 0), drawFraction(index&32 != 0)
		a := new(big.Int).Add(new(big.Int).Mul(first, basisA1.ToBig()), new(big.Int).Mul(second, basisA2.ToBig()))
		b := new(big.Int).Sub(new(big.Int).Mul(second, basisA1.ToBig()), new(big.Int).Mul(first, basisMinusB1.ToBig()))
		scalar := a.Add(a.Rsh(a, 20), b.Mul(b.Rsh(b, 20), lambda))
		requests = append(requests, newChosenRequest(drawScalar(random), scalar, drawScalar(random)))
	}
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		require.Zero(t, checkAmongValid(t, w, requests))
	})
}

// A wrong constant stands for a fault in the arithmetic.
func TestKeyOffTheCurveGoesToLibrary(t *testing.T) {
	forEachInstructionSet(t, func(t *testing.T, w *workspace) {
		w.beta.SetAllLanes(basisA1)
		require.Equal(t, 40, checkInBatches(t, w, signRequests(t, rand.NewChaCha8([32]byte{7}), 40)))
	})
}

// The collections preempt goroutines inside the kernels. This test also runs in a build without lanes.
func TestConcurrentCallsOfAllSizes(t *testing.T) {
	requests := signRequests(t, rand.NewChaCha8([32]byte{8}), 2*BatchCount+2)
	requests[3].Signature[64] = 4
	var results [][]Request
	var callers sync.WaitGroup
	for count := range len(requests) + 1 {
		batch := slices.Clone(requests[:count])
		results = append(results, batch)
		callers.Go(func() { RecoverAddresses(batch) })
		runtime.GC()
	}
	callers.Wait()
	requireLibraryResults(t, slices.Concat(results...))
}

func FuzzRecoverAddresses(f *testing.F) {
	valid := signRequests(f, rand.NewChaCha8([32]byte{9}), 9)
	f.Add(valid[0].Digest[:], valid[0].Signature[:32], valid[0].Signature[32:64], valid[0].Signature[64], uint8(0))
	f.Add([]byte{1}, []byte{1}, []byte{1}, uint8(1), uint8(8))
	var sets []*workspace
	for _, set := range instructionSets {
		sets = append(sets, newWorkspace(set))
	}
	f.Fuzz(func(t *testing.T, digest, r, s []byte, recoveryID, lane uint8) {
		requests := slices.Clone(valid)
		requests[int(lane)%len(requests)] = newRequest(
			common.BytesToHash(digest).Big(), common.BytesToHash(r).Big(), common.BytesToHash(s).Big(), recoveryID%5)
		for _, w := range sets {
			batch := slices.Clone(requests)
			w.recoverAddresses(batch)
			requireLibraryResults(t, batch)
		}
	})
}

func BenchmarkRecover(b *testing.B) {
	requests := signRequests(b, rand.NewChaCha8([32]byte{}), 4096)
	Prepare()
	run := func(name string, count int, recoverBatch func([]Request)) {
		b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
			for offset := 0; b.Loop(); offset += count {
				recoverBatch(requests[offset%len(requests):][:count])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*count), "µs/signature")
		})
	}
	run("library", 1, func(batch []Request) { batch[0].RecoverWithLibrary() })
	for _, set := range instructionSets {
		for _, count := range []int{2, 8, 16, BatchCount} {
			run(set.Name, count, newWorkspace(set).recoverAddresses)
		}
	}
}
