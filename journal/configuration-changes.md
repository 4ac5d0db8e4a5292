# Configuration changes and revocation

## Problem

A trial as a payments company found that one leaked producer key broke a chain for life. The genesis fixed the signing keys and the fee, and
a producer's or a broker's certificate stayed valid until it expired. The fix had to work on existing chains, whose genesis names no administrator.

## Decisions

The alternatives below were rejected by argument, and were not built.

| Question | Chosen | Alternative, and why not |
| --- | --- | --- |
| Who approves | Two producers' newest keys | An administrator key is not in an existing genesis. With three approvals, one lost key blocks a change. |
| How a verifier learns keys | A hash-linked list of approved changes, inside each later proof | A finality proof of each record would also show that the change was recorded, for 1.7 to 3 KB more per change. |
| When a change applies | At a stated height, at least 10 blocks after its record | At once: brokers have no ledger and learn from the gateways' announcements, and wallets have signed for the old fee. |
| Order of heights | Any; the last record whose height has come wins | Ascending: a fee change announced for next month would delay an urgent key change. |
| Fee of a listed payment | The recorded changes, from which the header's base fee is also computed | Reading headers costs a history read for each block of a page. |
| What a revocation names | The TLS key, in the CA file | A serial number: each renewal issues another certificate for the same key. |

The list shows approval, not recording. So a change that missed its height can conflict with its retry, and verifiers need the rule at the end of `docs/changes.md`.

## The simulator

The simulator's signatures were constants, so no run could notice a wrong key. Seeds from 1,000,000,000 on use Ed25519, and pass every message through the nodes' own
authenticator and key state. Such a seed takes 1.6 s of CPU against 0.08 s, partly because it covers 22 s of virtual time against 9 s. A separate range keeps the cost down, and leaves
the runs of the seeds that once failed as they were.

Two mutations show that the new check can fail: one approval suffices, and a node signs with its old key for one more block.

## A trial on a chain of v0.1.0

On a devnet that v0.1.0 had created, eight changes replaced all producer keys, three broker keys, the fee and the fee account in blocks 18 to 26, under 500 payments/s.
All 10,094 payments were confirmed with no resend, and the worst block gap was 1.003 s (one shared 32-core machine, loopback). A proof with six changes had 6.1 KB.

## Keys that cannot sign, and funds after a fee cut

`propose` accepted any point of the curve, such as 32 zero bytes. No signature of a small-order key verifies, so the node would have lost its vote at the height.
The commands now require a canonical point of prime order, which also refuses about 15 of 16 mistyped keys (half are no point, and 7 of 8 points have a torsion part).
The rule for recorded changes is unchanged. A stricter one would make a chain with such a record invalid, and would need a new version in Go and TypeScript.

`RunPayouts` checked the balance at the SDK's cached gas price, which never falls because it serves as the fee cap. After a cut, a client that had seen the old
price refused a payer who could afford the list. The check now asks for `eth_gasPrice` itself. Both tests failed before the fixes.
