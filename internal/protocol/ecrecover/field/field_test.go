package field

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(primeComplement))

// drawElement fills lanes with the greatest limbs of one sign, with other boundary limbs, or with random ones.
func drawElement(random *rand.Rand) *Element {
	element := new(Element)
	for lane := range MaxLaneCount {
		group, index := element.locateLane(lane)
		kind := random.IntN(5)
		for limb := range group {
			sign := 1 - 2*random.Int64N(2)
			boundaries := []int64{0, 1, maxLimb, maxLimb - 1, limbMask, 1 << (limbBits - 1), 1 << topLimbBits, 1 << 21}
			group[limb][index] = float64([]int64{
				maxLimb, -maxLimb, sign * (maxLimb - random.Int64N(1<<22)),
				sign * boundaries[random.IntN(len(boundaries))], sign * random.Int64N(maxLimb),
			}[kind])
		}
	}
	return element
}

// sumLimbs returns the number in lane, and checks the invariant.
func sumLimbs(t *testing.T, element *Element, lane int) *big.Int {
	group, index := element.locateLane(lane)
	sum := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		integer := int64(group[limb][index])
		if float64(integer) != group[limb][index] || max(integer, -integer) > maxLimb {
			t.Fatalf("limb %d of lane %d is %v", limb, lane, group[limb][index])
		}
		sum.Lsh(sum, limbBits).Add(sum, big.NewInt(integer))
	}
	return sum
}

func add(x, y *big.Int) *big.Int      { return new(big.Int).Add(x, y) }
func subtract(x, y *big.Int) *big.Int { return new(big.Int).Sub(x, y) }
func multiply(coefficient int64, x, y *big.Int) *big.Int {
	product := new(big.Int).Mul(x, y)
	return product.Mul(product, big.NewInt(coefficient))
}

// The generator proves its instructions. This test covers what follows: its printer, the compiler and the CPU.
func TestKernelsMatchBigIntegers(t *testing.T) {
	if len(ListInstructionSets()) == 0 {
		t.Skip("the lanes need AVX2 and GOEXPERIMENT=simd")
	}
	for _, set := range ListInstructionSets() {
		u := new(Unit)
		u.Initialize(set)
		random := rand.New(rand.NewPCG(1, 2))
		for iteration := range 200 {
			u.LaneCount = MaxLaneCount - iteration%MaxLaneCount
			var in [5]*Element
			for index := range in {
				in[index] = drawElement(random)
			}
			var out [14]Element
			u.Multiply(&out[0], in[0], in[1])
			u.MultiplySubtract(&out[1], in[0], in[1], in[2])
			u.MultiplyTimesMinus2(&out[2], in[0], in[1])
			u.Square(&out[3], in[0])
			u.SquareTimes2(&out[4], in[0])
			u.SquareTimes3(&out[5], in[0])
			u.ComputeDoubleX(&out[6], in[0], in[1])
			u.ComputeDoubleY(&out[7], in[0], in[1], in[2], in[3])
			u.ComputeSumX(&out[8], in[0], in[1], in[2])
			u.Copy(&out[9], in[3])
			u.ComputeSumY(&out[9], in[0], in[1], in[2], &out[9], in[4])
			u.MultiplyDifference(&out[10], in[0], in[1], in[2])
			u.NegateSum(&out[11], in[0], in[1])
			u.ComputeAffineX(&out[12], in[0], in[1], in[2])
			u.ComputeAffineY(&out[13], in[0], in[1], in[2], in[3])
			for lane := range u.LaneCount {
				a, b, c := sumLimbs(t, in[0], lane), sumLimbs(t, in[1], lane), sumLimbs(t, in[2], lane)
				d, e := sumLimbs(t, in[3], lane), sumLimbs(t, in[4], lane)
				for index, expected := range []*big.Int{
					multiply(1, a, b), subtract(multiply(1, a, b), c), multiply(-2, a, b),
					multiply(1, a, a), multiply(2, a, a), multiply(3, a, a),
					add(multiply(1, a, a), add(b, b)), add(multiply(1, a, add(b, c)), multiply(2, d, d)),
					subtract(multiply(1, a, a), add(b, add(c, c))),
					add(multiply(1, a, subtract(b, c)), multiply(-1, d, e)),
					multiply(1, a, subtract(b, c)), new(big.Int).Neg(add(a, b)),
					subtract(multiply(1, a, a), add(b, c)), subtract(multiply(1, a, subtract(b, c)), d),
				} {
					difference := subtract(sumLimbs(t, &out[index], lane), expected)
					if difference.Mod(difference, prime).Sign() != 0 {
						t.Fatalf("%s: result %d is wrong in lane %d of iteration %d", set.Name, index, lane, iteration)
					}
				}
			}
		}
	}
}

func TestGatherReturnsWhatScatterStored(t *testing.T) {
	if len(ListInstructionSets()) == 0 {
		t.Skip("the lanes need AVX2 and GOEXPERIMENT=simd")
	}
	u := &Unit{LaneCount: MaxLaneCount}
	u.Initialize(ListInstructionSets()[0])
	random := rand.New(rand.NewPCG(7, 8))
	sources := []*Element{drawElement(random), drawElement(random), drawElement(random)}
	table := make([]Number, len(sources)*MaxLaneCount)
	for index, source := range sources {
		u.Scatter(table[index:], len(sources), source)
	}
	for u.LaneCount = 1; u.LaneCount <= MaxLaneCount; u.LaneCount++ {
		var indexes Indexes
		var signs Signs
		var expected []*big.Int
		for lane := range u.LaneCount {
			index, sign := random.IntN(len(table)), random.IntN(2)
			indexes[lane] = uint32(index)
			signs.Set(lane, Sign(sign))
			number := sumLimbs(t, sources[index%len(sources)], index/len(sources))
			expected = append(expected, multiply(1, number, big.NewInt(int64(1-2*sign))))
		}
		for lane := u.LaneCount; lane < MaxLaneCount; lane++ {
			indexes[lane] = uint32(len(table))
		}
		var result Element
		u.Gather(&result, table, &indexes)
		u.ApplySigns(&result, &signs)
		for lane := range expected {
			require.Zero(t, expected[lane].Cmp(sumLimbs(t, &result, lane)), "lane %d of %d", lane, u.LaneCount)
		}
	}
}

func requireCanonicalLanes(t *testing.T, element *Element) {
	for lane := range MaxLaneCount {
		expected := sumLimbs(t, element, lane)
		require.Equal(t, *uint256.MustFromBig(expected.Mod(expected, prime)), element.GetLane(lane))
	}
}

func TestGetLaneIsCanonical(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		requireCanonicalLanes(t, drawElement(random))
	}
	// These are the numbers next to the multiples of the prime and of 2^256.
	var element Element
	for multiple := int64(-4); multiple <= 4; multiple++ {
		for lane := range MaxLaneCount {
			group, index := element.locateLane(lane)
			group[0][index] = float64(-multiple*primeComplement*int64(lane%2) + int64(lane/2) - 8)
			group[limbCount-1][index] = float64(multiple << topLimbBits)
		}
		requireCanonicalLanes(t, &element)
	}
}

func TestSetLaneKeepsTheValue(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var element, copied Element
	for iteration := range 1000 {
		var integer uint256.Int
		for index := range integer {
			integer[index] = []uint64{0, 1<<64 - 1, random.Uint64()}[random.IntN(3)]
		}
		lane := iteration % MaxLaneCount
		element.SetLane(lane, new(NewNumber(&integer)))
		copied.CopyLane(lane, &element)
		require.Zero(t, integer.ToBig().Cmp(sumLimbs(t, &element, lane)))
		require.Zero(t, integer.ToBig().Cmp(sumLimbs(t, &copied, lane)))
		requireCanonicalLanes(t, &element)
	}
}
