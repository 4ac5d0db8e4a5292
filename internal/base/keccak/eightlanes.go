//go:build goexperiment.simd && amd64

package keccak

import (
	"simd/archsimd"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

const roundCount = 24

type eightStates [stateWords][8]uint64

// eightLanePermutation has no pointers, so the allocator aligns it to a cache line.
type eightLanePermutation struct {
	// Rounds alternate between the two states. The first is the input and the result.
	states         [2]eightStates
	roundConstants [roundCount][8]uint64
}

func listEightLaneConstructors() []func() *sponges {
	if !archsimd.X86.AVX512() {
		return nil
	}
	checkCompiledCode()
	return []func() *sponges{newEightSponges}
}

func newEightSponges() *sponges {
	s := new(eightLanePermutation)
	s.setRoundConstants()
	return &sponges{laneCount: 8, words: unsafe.Slice(&s.states[0][0][0], stateWords*8), permute: s.permute}
}

// checkCompiledCode stops a program whose compiler has mistranslated permute, before any wrong hash is stored.
func checkCompiledCode() {
	var hashes [1]common.Hash
	newEightSponges().computeHashes([][]byte{nil}, hashes[:])
	if hashes[0] != ComputeHash() {
		panic("this Go compiler mistranslates Keccak for AVX-512: build without GOEXPERIMENT=simd")
	}
}

// setRoundConstants runs the shift register that defines them in FIPS 202.
func (s *eightLanePermutation) setRoundConstants() {
	register := uint8(1)
	for round := range s.roundConstants {
		var constant uint64
		for bit := range 7 {
			constant |= uint64(register&1) << (1<<bit - 1)
			register = register<<1 ^ register>>7*0x71
		}
		for lane := range s.roundConstants[round] {
			s.roundConstants[round][lane] = constant
		}
	}
}

func loadWord(states *eightStates, index int) archsimd.Uint64x8 {
	return archsimd.LoadUint64x8(&states[index])
}

// computeChi returns a ^ (^b & c) in one instruction, which the compiler selects only for signed words. Go 1.26.8
// selects a wrong truth table for AndNot, and cannot assemble the operand in memory that theta would need.
func computeChi(a, b, c archsimd.Uint64x8) archsimd.Uint64x8 {
	return b.AsInt64x8().Or(c.AsInt64x8()).Xor(b.AsInt64x8()).Xor(a.AsInt64x8()).AsUint64x8()
}

// permute is Keccak-f[1600]. Each block of ten lines computes one row: theta, rho and pi, and then chi.
func (s *eightLanePermutation) permute() {
	source, target := &s.states[0], &s.states[1]
	for round := range roundCount {
		c0 := loadWord(source, 0).Xor(loadWord(source, 5)).Xor(loadWord(source, 10)).
			Xor(loadWord(source, 15)).Xor(loadWord(source, 20))
		c1 := loadWord(source, 1).Xor(loadWord(source, 6)).Xor(loadWord(source, 11)).
			Xor(loadWord(source, 16)).Xor(loadWord(source, 21))
		c2 := loadWord(source, 2).Xor(loadWord(source, 7)).Xor(loadWord(source, 12)).
			Xor(loadWord(source, 17)).Xor(loadWord(source, 22))
		c3 := loadWord(source, 3).Xor(loadWord(source, 8)).Xor(loadWord(source, 13)).
			Xor(loadWord(source, 18)).Xor(loadWord(source, 23))
		c4 := loadWord(source, 4).Xor(loadWord(source, 9)).Xor(loadWord(source, 14)).
			Xor(loadWord(source, 19)).Xor(loadWord(source, 24))
		d0 := c4.Xor(c1.RotateAllLeft(1))
		d1 := c0.Xor(c2.RotateAllLeft(1))
		d2 := c1.Xor(c3.RotateAllLeft(1))
		d3 := c2.Xor(c4.RotateAllLeft(1))
		d4 := c3.Xor(c0.RotateAllLeft(1))
		// Without a store here, the compiler would keep the 25 words above in 15 registers, and spill them.
		d0.Store(&target[stateWords-1])

		b0 := loadWord(source, 0).Xor(d0)
		b1 := loadWord(source, 6).Xor(d1).RotateAllLeft(44)
		b2 := loadWord(source, 12).Xor(d2).RotateAllLeft(43)
		b3 := loadWord(source, 18).Xor(d3).RotateAllLeft(21)
		b4 := loadWord(source, 24).Xor(d4).RotateAllLeft(14)
		computeChi(b0, b1, b2).Xor(archsimd.LoadUint64x8(&s.roundConstants[round])).Store(&target[0])
		computeChi(b1, b2, b3).Store(&target[1])
		computeChi(b2, b3, b4).Store(&target[2])
		computeChi(b3, b4, b0).Store(&target[3])
		computeChi(b4, b0, b1).Store(&target[4])

		b0 = loadWord(source, 3).Xor(d3).RotateAllLeft(28)
		b1 = loadWord(source, 9).Xor(d4).RotateAllLeft(20)
		b2 = loadWord(source, 10).Xor(d0).RotateAllLeft(3)
		b3 = loadWord(source, 16).Xor(d1).RotateAllLeft(45)
		b4 = loadWord(source, 22).Xor(d2).RotateAllLeft(61)
		computeChi(b0, b1, b2).Store(&target[5])
		computeChi(b1, b2, b3).Store(&target[6])
		computeChi(b2, b3, b4).Store(&target[7])
		computeChi(b3, b4, b0).Store(&target[8])
		computeChi(b4, b0, b1).Store(&target[9])

		b0 = loadWord(source, 1).Xor(d1).RotateAllLeft(1)
		b1 = loadWord(source, 7).Xor(d2).RotateAllLeft(6)
		b2 = loadWord(source, 13).Xor(d3).RotateAllLeft(25)
		b3 = loadWord(source, 19).Xor(d4).RotateAllLeft(8)
		b4 = loadWord(source, 20).Xor(d0).RotateAllLeft(18)
		computeChi(b0, b1, b2).Store(&target[10])
		computeChi(b1, b2, b3).Store(&target[11])
		computeChi(b2, b3, b4).Store(&target[12])
		computeChi(b3, b4, b0).Store(&target[13])
		computeChi(b4, b0, b1).Store(&target[14])

		b0 = loadWord(source, 4).Xor(d4).RotateAllLeft(27)
		b1 = loadWord(source, 5).Xor(d0).RotateAllLeft(36)
		b2 = loadWord(source, 11).Xor(d1).RotateAllLeft(10)
		b3 = loadWord(source, 17).Xor(d2).RotateAllLeft(15)
		b4 = loadWord(source, 23).Xor(d3).RotateAllLeft(56)
		computeChi(b0, b1, b2).Store(&target[15])
		computeChi(b1, b2, b3).Store(&target[16])
		computeChi(b2, b3, b4).Store(&target[17])
		computeChi(b3, b4, b0).Store(&target[18])
		computeChi(b4, b0, b1).Store(&target[19])

		b0 = loadWord(source, 2).Xor(d2).RotateAllLeft(62)
		b1 = loadWord(source, 8).Xor(d3).RotateAllLeft(55)
		b2 = loadWord(source, 14).Xor(d4).RotateAllLeft(39)
		b3 = loadWord(source, 15).Xor(d0).RotateAllLeft(41)
		b4 = loadWord(source, 21).Xor(d1).RotateAllLeft(2)
		computeChi(b0, b1, b2).Store(&target[20])
		computeChi(b1, b2, b3).Store(&target[21])
		computeChi(b2, b3, b4).Store(&target[22])
		computeChi(b3, b4, b0).Store(&target[23])
		computeChi(b4, b0, b1).Store(&target[24])

		source, target = target, source
	}
	archsimd.ClearAVXUpperBits()
}
