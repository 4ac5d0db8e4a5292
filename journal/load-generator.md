# The load generator and the checker

All figures are from one 32-vCPU AMD EPYC VM, on loopback, while other work kept its load average between 5 and 170. They rank the
options. They are not the product's figures, which are in docs/performance.md.

## Waking on time

The latency target is a p99 of 5 ms from the scheduled send, so the generator's own lateness counts in full. A small program
scheduled 9,000 Poisson events at 3,000/s and timed their arrival at a second goroutine, as the pacer hands a payment to a
connection's writer. Ranges are over two to six runs, at a load average near 10.

| Wait | Lag p50 | Lag p99 | CPU per event |
| --- | --- | --- | --- |
| `time.Sleep` | 530 to 590 µs | 2.3 to 3.1 ms | 45 µs |
| blocking `select` system call | 290 to 340 µs | 2.4 to 4.0 ms | 135 µs |
| timerfd through the network poller | 135 to 170 µs | 1.7 to 2.2 ms | 110 µs |
| spin | 190 to 270 µs | 2.4 to 2.5 ms | one core |
| yield once, then spin | about 20 µs | 0.4 to 1.0 ms | one core |

The first version used `select`, on the guess that the timer was the problem. The larger cost on this VM is waking an idle vCPU:
about 100 µs at the median and near 2 ms at p99. `select` pays it twice, once for the pacer and once for the writer. With a timerfd the
writer runs on the thread that the poller woke. A plain spin gains nothing, because the writer still needs a wakeup; it works only when
the pacer first yields its thread to the writer.

The timerfd is the default. `--spin` is off because it takes a core from a shared machine. Against the devnet at 3,000/s it cut the
median scheduling lag from 0.18 to 0.02 ms, and left the p99 at 3.4 ms (one run each, load average 20).

## Cost per payment

Payments are signed beforehand into one byte slice, with parallel arrays that hold no pointers. A call is an integer until the
connection's writer appends its JSON. Each writer sends everything queued in one system call, and answers are parsed with fastjson.
go-ethereum's client serves the calls that are off the timed path.

| Rate | Generator CPU, auditing included |
| --- | --- |
| 3,000/s, a write per payment | 0.4 to 0.6 cores |
| 30,000/s, writes grouped by the millisecond | 0.77 cores |
| 60,000/s, the same | 0.78 cores, or 13 µs a payment |

Wakeups and system calls dominate: doubling the rate added no measurable CPU. Signing costs about 45 µs of CPU a payment.

A history first took 113 bytes a payment, because gob spends about 1.5 bytes on each byte of a hash and every final hash was stored
twice. A payment that is final where it was promised now takes its hash from the block.

## Refusals and nonces

With Zipf senders, the busiest wallet sends more than a tenth of all payments. Three policies were weighed, and only the last was built:

- Never resend. One refusal strands every later nonce of that sender, so a run measures nonce gaps from then on.
- Resend each payment a fixed number of times. The sender's later payments still wait at the leader for 2 s and fail, and a long
  outage uses up the attempts.
- Hold the sender's later payments behind the failed one, as a wallet does, and release them in nonce order under one token bucket.
  Their latency still runs from the schedule, and the failed payment stays a miss.

With every node killed for 1 s at 3,000/s, 10,478 resends got all 23,342 payments confirmed. At 130,000/s offered, resends were 57%
of the scheduled payments.

## Readers in the same process

When 400 readers caught up at once, their goroutines filled the run queues, and the generator's scheduling lag reached a p99 of 226 ms
of a reported 320 ms. That would blame the cluster for the client. Readers now decode under a semaphore of a quarter of the CPUs. The next
run, with a longer outage, had a lag p99 of 20 ms. The machine's load differed between the two, so this is a hint only. For thousands of
readers, run them in a second bench process.

Hashing every transaction in every reader would cost more than the gateways spend. One reader computes Keccak hashes and is compared
with the chain. All compute xxHash digests and are compared with each other. The first version compared digests across the JSON and
binary encodings, which the two-process test caught as a false violation.

## What the checker can know

- **Block gaps** come from `newHeads`, not polling, which would add its interval to a bound of 1.05 s. Only a new height counts: a second
  block at a known height is not progress.
- **Promise 4** needs the provisional blocks. A payment that a solo producer accepted may become final minutes later, so blocks that stay
  unfinalized for 1 s are fetched from the node that announced them.
- **A void mark** covers everything after its position, so any old mark would excuse any later violation. A mark counts only if it was
  first seen after the payment was sent and is final at the end. The 5 s run from the preconfirmation, which precedes the crash.
- **Promise 5** is judged only inside windows in which a fault was certainly in force: from the return of the action to the start of the
  one that ends it. The report counts the payments inside them, so a check that saw none shows as such.
- **Proofs** are fetched within 100 ms from the node that answered, because a later fault may take the certificate with it.

## What it found

The first run of all 30 scenarios passed. Overload did not: at 130,000/s offered, about twice what the machine had just served,
33 payments a second were confirmed and block gaps reached 2.4 s. `TestOverloadBreaksNoPromise` keeps that case.

That test also found a defect in the generator. Payments that an overloaded run left without an answer were sequenced after the next
run had fetched its nonces, which then reported `nonce too low` as a wrong answer. Such a run now ends only after three final blocks
without one of its payments.

go-ethereum 1.17.10 in dev mode, with 1 s blocks and 3,000 wallets, for 8 s each (one run, load average 6): at 1,000/s, receipts at p50
0.80 s and p99 1.42 s; at 2,500/s, p50 1.44 s, p99 2.25 s and a worst gap of 1.48 s.

## One pass over a receipt

At 100,000 payments/s the generator took 12.6 µs per payment, and 5.5 of them for responses: gjson validated the 1 KB of a receipt and then scanned it again for each of five fields, and the global lock was taken twice.
fastjson parses once and skips a string with a vector search, and answers now share the lock in groups of 64. Responses take 1.8 µs (one profile each, Intel). fastjson does not refuse control characters in a string; the tests with stock clients would.
