# The encoding of messages

## Problem

Any change of a message stopped the cluster. The RLP decoder refused an unknown field or type, the ALPN identifier held one exact version,
and signatures covered a second encoding of the decoded struct, so an old gateway would have broken a new heartbeat by relaying it.

The state machines use plain structs: positions by value, `[32]byte` hashes, `uint8` indexes. Those were to stay, each field list was to be
written once, and submitted payments and entries were not to get slower.

## Options

| Option | Verdict |
| --- | --- |
| Generated types in the state machines | Positions become pointers and hashes slices, so `==` and map keys stop working in all three machines. Not tried. |
| Generated types, converted at the link | Each field is written three times. Decoding 50 payments allocates three times as often, before any conversion: see below. |
| `segmentio/encoding/proto` v0.5.4, on tagged structs | Read, not measured. It panics on `uint8` and `uint16`, cannot leave a field out, truncates a value that is too long for its array, and has no bound on allocations. |
| **Tagged structs on `protowire`** (`internal/base/protostruct`) | Chosen. About 600 lines of our own. The schema is generated from the structs, and a test compares the bytes with those of generated code. |

The choice was made from the shapes of the types. The generated code was measured afterwards, and confirmed it.

`BenchmarkCodec`, three alternating runs with 4 threads on a busy Intel Xeon, in µs, with allocations in parentheses:

| Message | RLP | Tagged structs | Generated, without conversion |
| --- | --- | --- | --- |
| Decode a `Submit` of 50 | 27.7 to 32.8 (53) | 16.3 to 17.4 (52) | 36.9 to 44.1 (158) |
| Encode it | 11.3 to 12.1 (1) | 11.1 to 11.4 (0) | 11.1 to 11.9 (0) |
| Decode an `Append` of 2,000 | 284 to 296 (5) | 272 to 290 (3) | |
| Encode it | 15.1 to 16.0 (1) | 7.4 to 8.1 (0) | |
| Decode a heartbeat | 6.2 to 7.0 (9) | 4.5 (5) | |
| Decode a `PeerStatus` | 4.4 to 4.9 (3) | 1.3 to 1.5 (1) | |

Encoding a `Submit` was 5 to 15% slower than RLP until the tag of each field was precomputed. `reflect.Value.Field` takes 31% of it, which offsets through `unsafe` would remove.
The generated code ran separately, at about the same load.

## What protobuf made worse, and the answers

- An empty list element has 2 bytes, so a gateway's frame of 8 MiB could have become 800 MB of `Refusal` structs. The decoder has a budget.
- An absent field is legal, so `Append.Entry` could have been nil. A pointer is required unless its tag says otherwise.
- A repeated occurrence of a field merges. Two statements in one heartbeat would have set fields that the second one's signature does not cover. The decoder refuses that.

## Signed bytes

A struct with a `Signed` field keeps the statement that it arrived with, and encodes and verifies that. The alternative, a separate envelope type,
would have changed every state machine. The price is that a change to a decoded message's fields has no effect on its encoding. Messages were already immutable once sent.

Acks, certificates and finality statements keep a fixed layout with a version byte, because proof verifiers in other languages rebuild them from JSON.
Only a protocol version can extend them, and every relay supports that version by then.

With the retention of the received bytes switched off, `TestHeartbeatOfALaterReleaseSurvivesGatewaysAndBrokers` fails.
