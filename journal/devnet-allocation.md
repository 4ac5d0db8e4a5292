# Funding 2 million devnet wallets

Hardware: a 32-vCPU AMD EPYC VM, shared with other builds and tests. Figures are from `go test -bench` in
internal/state/allocation. A single figure is a single run.

## Problem

Each wallet's key is a hash, so each address needs its own scalar multiplication. The devnet must be ready in 20 s,
and must also work on 2 cores.

| Route | Per wallet | 2 M wallets on 2 cores |
| --- | --- | --- |
| go-ethereum (libsecp256k1, constant-time, arbitrary base) | 61 µs | 61 s, extrapolated |
| decred secp256k1 `ScalarBaseMultNonConst`, without the conversion to affine | 39 µs | 39 s, extrapolated |
| gnark-crypto 0.18.1 `BatchScalarMultiplicationG1` | panicked on 20,000 random scalars (index out of range) | |
| Window table with batched affine additions, on gnark-crypto's field | 4.4 µs | 7.4 and 8.7 s for all of `Build` |

The last was chosen: 15 additions of six field multiplications each, and one inversion per 1,024 additions. It is not
constant-time, which is acceptable only because devnet keys are public. On 32 cores `Build` takes 1.56, 1.56 and 1.75 s.

Copying the table entries in a loop of their own, so that the cache misses overlap, cut that step from 2.45 to 0.69 s
of CPU. Of the remaining 13.7 s of CPU, 6.3 s are generic Montgomery multiplications and 1.7 s are Keccak. A field
written for this prime would be faster, and was not worth its code for a devnet.

## Numbers that lost digits

`ReadCSV` refuses scientific notation and decimal points. It cannot detect a spreadsheet that rounded a balance to 15
digits and wrote zeros after them, because that is also a valid balance. Compare the total supply with the source.
