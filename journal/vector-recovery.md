# Sender recovery in vector lanes

## Problem

A recovery with libsecp256k1 took 45 to 78 µs, and was the largest cost of a payment. [Key tables](signature-checks.md) cut that to about 36 µs for Zipf senders and
did nothing for uniform ones. Refusals broke the nonce runs that the guesses needed, so a payment became dearer under overload. The target was 11 µs, in Go alone.

Go 1.26 has vector operations behind `GOEXPERIMENT=simd`, but not the 52-bit integer multiply-add (IFMA), and at 512 bits not even the 32-bit widening one.

## The arithmetic

A throwaway prototype, tuned on AMD Zen 5, had three representations. Nanoseconds per lane on an Intel Emerald Rapids virtual machine, least of 101 rounds:

| Representation | Multiply | Square |
| --- | --- | --- |
| 5 limbs of 52 bits: a 64-bit multiply for the low part, and a floating-point estimate of the high part | 5.25 | 3.85 |
| 6 limbs of 43 bits in float64, two multiply-adds for each product | 5.09 | 3.51 |
| The same with AVX2 | 6.98 | 5.23 |
| 9 limbs of 29 bits, with AVX2 | 93.5 | 87.9 |
| `math/bits`, one lane | 14.0 | |

The 29-bit row is an accident, and the first trap: the function had two legacy SSE instructions, and each cost hundreds of cycles beside AVX code. So every kernel now ends with
`VZEROUPPER`, and all code between the kernels is scalar. The row was not measured again, because it needs 237 operations where 43 bits needed 203.

The 52-bit form wins on Zen 5, and its whole recovery took 7.8 to 10.3 µs there, but 15.8 µs on Intel, where the 64-bit multiply is three operations. It has no AVX2 form.
43 bits serve both vendors and both widths with one proof, so that is the only one built. Operations of one multiplication:

| Step | Operations |
| --- | --- |
| The prototype | 203 |
| A column's bias is cancelled by a constant in the next column, and the rounding of the fold also does the carry | 181 |
| One level of Karatsuba | 166 |

A square takes 126. Sums are fused into the product beside them, so that every stored number has the same bound, and the code above the kernels tracks no magnitudes.
The kernels run at 0.195 to 0.198 ns an operation on Intel, where independent multiply-adds reach 0.194. Only fewer operations can gain more there.

Counted and not built: 10 limbs of 25.6 bits with exact products (178 operations, and no room for sums), and 7 limbs of 37 bits with residues (over 190).

## The curve

| Choice | Effect, counted in vector operations of 308,000 |
| --- | --- |
| Digits in the Eisenstein integers: 43 additions and 11 table entries, instead of two 4-bit windows with 64 additions and 8 entries | 10% fewer |
| Not taken: multiplying by the square root of -3 instead of doubling | 984 per bit instead of 992 |
| Not taken: affine additions with a shared inversion | An inversion across lanes costs about what one level saves |
| Not taken: additions with a common z for the table | 2% fewer, for more formulas |

Windows of 8, 10 and 12 bits for the generator, and passes of 16, 32 and 64 lanes, differed by less than the noise. 10 bits take 1.7 MiB. With 12 bits and no prefetch loop, cache misses
were 10% of the time. Selecting table entries with scalar copies was 9%, and is 3.5% in lanes (9b6242e).

Microseconds per signature on that Intel machine, first percentile of 2,000 passes of 32:

| Phase | AVX-512 | AVX2 |
| --- | --- | --- |
| Scalars and digits | 0.9 | 0.9 |
| Square root | 0.9 | 1.3 |
| Table | 0.8 | 1.2 |
| Multiple of R | 5.5 | 7.9 |
| Multiple of the generator | 1.6 | 2.1 |
| Affine coordinates and their check | 0.4 | 0.4 |
| Sum | 10.1 | 13.9 |

The medians were 15.7 and 21.9 while other work shared the cores, and libsecp256k1 then took 64 to 79. AVX2 was meant as an extra, but the quiet machines that ran it had no AVX-512.

On a quiet AMD Zen 3 virtual machine, the range of six runs, each the least of four timings:

| Code | Passes of 32 | Passes of 8 |
| --- | --- | --- |
| libsecp256k1 | 52 to 56 | |
| AVX2, columns in order | 13.8 to 14.1 | 14.5 to 15.2 |
| Columns interleaved by a list scheduler that looks 8 operations ahead (2762937) | 14.6 to 15.0 | 15.6 to 16.2 |
| 20 ahead | 15.7 to 16.3 | 17.1 to 17.9 |

The scheduler was a wrong guess. `llvm-mca` had predicted that Zen 3 waits on the chains, and a gain of 20 to 28%. The real time follows the number of instructions, which its spills raise by a tenth.
A third of the instructions are copies, because Go offers only the multiply-add that overwrites a factor. So 11 µs is met with AVX-512 on an undisturbed core, and missed with AVX2. Zen 5 was not measured.

## The proof

Plain intervals cannot prove this code: a remainder is the difference of two numbers near 2^86. The prover gives each value an exact polynomial in the input limbs and in one
unknown for each rounding, and a power of two that divides it. An operation is exact if that power and the polynomial's bound fit 53 bits. The large terms cancel symbolically, and at the end
the result minus the formula must have only coefficients that are multiples of the prime. It reads the instructions after scheduling and register allocation, and knows nothing of the builder.
A test mutates each instruction of the square, and requires that the prover refuse every mutant that real arithmetic shows to be wrong.

Not proved: the printer, the compiler, the conversions, and the curve code. Differential tests cover those, and each key is checked to be on the curve before it is used.

## The toolchain

- Go 1.26.8 merges logical operations on signed vectors into one instruction, with a wrong truth table if one of them is `AndNot`. Keccak's test caught it. The code avoids `AndNot`, and the program
  checks one hash when it starts. The same merge with an operand in memory does not assemble.
- With the experiment, the runtime restores all 512 bits of each register when it resumes any preempted goroutine. SHA-256 then took 5 to 6.7 ms for 64 KiB on Intel, instead of 45 µs, in a program
  with no vector code. AES-GCM and CRC-32 were unaffected. `base/sha256fast` clears that state.
- The compiler uses 15 of the 32 registers, and spills to unaligned slots, so the generator allocates registers itself. With the loop over groups inside a kernel, it computed each limb's address: 37 more instructions.

## Keccak

64 messages of 115 bytes on the shared Intel machine: 44 µs one at a time, 21 µs in four lanes (circl), and 9.5 µs in eight. Merging chi's two operations took off another 12% (7a359c0).

## Ed25519

At 3,000 payments/s on 20 nodes, verifying was 52 µs and signing 20 µs of 893 µs per payment, and both are per batch. Signatures arrive one at a time on the path to a preconfirmation, so lanes cannot be filled.
Tables for the few known keys should cut a verification to a third, which is 0.1 core. That does not pay for a second verifier that must accept exactly the same signatures. Not built.

## Affine additions

Under load the recovery was 55% of the producers' CPU time with AVX2, and the kernels had no operation to spare. So the second attempt changed the curve code (d130aad2). The table above, which rejected
affine additions, had counted one inversion for each use. The table of R and the generator's terms can share theirs.

| Change | Effect, counted in vector operations of 308,000 |
| --- | --- |
| Three levels of affine additions, 980 operations each instead of 1,735. Each level builds a part of R's table and halves the generator's terms, which now have 12 bits (4.3 MiB). | About 30,000 fewer |
| Karatsuba in the two kernels with two products | 5,400 fewer |
| x times beta squared is a negated sum, not a product | 1,300 fewer |
| Not taken: doubling as (x(3d - s), s^2 - 3d^2), with s = 2y^2 and d = 3x^3 - s. It was built and proved. | 1,002 for each doubling instead of 993 |
| Not taken: a second table for 8R, so that pairs of R's digits add in affine form | The table costs what the pairs save |
| Not taken: division polynomials for the table, with one inversion | About 4,000 fewer, for eleven more formulas |

Outside the kernels, a lane's table entries now lie together and are gathered by transposition, the digits come from a table of 256 transitions, and the inversion is the binary GCD of Bernstein and Yang
(2.2 µs on a busy core, where math/big took about 5). The groups of a pass share each inversion in lanes, which leaves 8 numbers to scalar code. Those parts were not timed alone.
A wrong inverse of r would give a wrong key that is on the curve, so each lane checks it.

On the shared Intel machine, the least of 12 alternating runs with AVX2 fell from 14.0 to 12.9 µs, and the median from 17.6 to 14.4. What is left cannot shrink much: 126 doublings are 45% of the
operations, 45 Jacobian additions 28%, and the square root 12%.

Three alternating runs on a Zen 3 machine with much steal time gave 18.7, 20.8 and 15.1 µs before, and 18.3, 13.3 and 14.3 after. **11 µs with AVX2 is still missed.**
