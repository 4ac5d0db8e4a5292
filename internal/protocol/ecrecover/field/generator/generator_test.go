package main

import (
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedCodeIsTheProvedOutput(t *testing.T) {
	files, err := generateFiles()
	require.NoError(t, err)
	require.Len(t, files, 1+len(instructionSets))
	for name, expected := range files {
		committed, err := os.ReadFile(filepath.Join("..", name))
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, committed), "%s is outdated: run go generate", name)
	}
}

func TestProofFailsForOtherBounds(t *testing.T) {
	for _, f := range formulas {
		if len(f.products) == 0 {
			// A sum is reduced from any bound below the significand.
			continue
		}
		instructions := allocateRegisters(buildInstructions(f))
		require.ErrorContains(t, proveKernel(f, instructions, 1<<limbBits), "may reach", f.name)
		require.Error(t, proveKernel(f, instructions, 8*maxLimb), f.name)
	}
}

func TestProofFailsForAnotherFormula(t *testing.T) {
	f := formulas[0]
	instructions := allocateRegisters(buildInstructions(f))
	f.addends = inputA
	require.ErrorContains(t, proveKernel(f, instructions, maxLimb), "may differ")
}

func TestProofFailsIfAnInputIsReadAfterTheResultIsWritten(t *testing.T) {
	instructions := append(buildInstructions(formulas[0]), instruction{opcode: opLoad, address: address{"a", 0}})
	require.ErrorContains(t, proveKernel(formulas[0], instructions, maxLimb), "may be overwritten")
}

// isSquareCorrect runs instructions on float64 limbs, and reports whether the result is their bounded square.
func isSquareCorrect(instructions []instruction, limbs [limbCount]float64) bool {
	memory := map[address]float64{}
	for index, limb := range limbs {
		memory[address{"a", index}] = limb
	}
	values := make([]float64, len(instructions))
	for index, next := range instructions {
		x, y, z := values[next.operands[0]], values[next.operands[1]], values[next.operands[2]]
		values[index] = map[opcode]float64{
			opConstant: next.constant, opLoad: memory[next.address],
			opAdd: x + y, opSubtract: x - y, opMultiply: x * y, opMultiplyAdd: math.FMA(x, y, z),
		}[next.opcode]
		if next.opcode == opStore {
			memory[next.address] = x
		}
	}
	input, result := new(big.Int), new(big.Int)
	for index := limbCount - 1; index >= 0; index-- {
		limb := memory[address{resultArray, index}]
		if limb != math.Trunc(limb) || math.Abs(limb) > maxLimb {
			return false
		}
		input.Lsh(input, limbBits).Add(input, big.NewInt(int64(limbs[index])))
		result.Lsh(result, limbBits).Add(result, big.NewInt(int64(limb)))
	}
	return result.Sub(result, input.Mul(input, input)).Mod(result, prime).Sign() == 0
}

// The prover must refuse every mutant that real arithmetic shows to be wrong.
func TestProofFailsForMutants(t *testing.T) {
	f := formulas[slices.IndexFunc(formulas, func(f formula) bool { return f.name == "Square" })]
	original := buildInstructions(f)
	random := rand.New(rand.NewPCG(1, 2))
	var limbs [limbCount]float64
	for index := range limbs {
		limbs[index] = float64(maxLimb - random.Int64N(1<<40))
	}
	require.True(t, isSquareCorrect(original, limbs))
	wrongCount := 0
	for index := range original {
		mutant := slices.Clone(original)
		switch next := &mutant[index]; next.opcode {
		case opConstant:
			next.constant = math.Nextafter(next.constant, 0)
		case opAdd:
			next.opcode = opSubtract
		case opSubtract:
			next.operands[0], next.operands[1] = next.operands[1], next.operands[0]
		case opMultiplyAdd:
			next.opcode = opMultiply
		default:
			next.address.index = (next.address.index + 1) % limbCount
		}
		if !isSquareCorrect(mutant, limbs) {
			wrongCount++
			require.Error(t, proveKernel(f, mutant, maxLimb), "instruction %d", index)
		}
	}
	require.Greater(t, wrongCount, len(original)*9/10)
}
