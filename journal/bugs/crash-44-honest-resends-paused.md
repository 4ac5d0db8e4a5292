# crash-44: the limit on wasted calls pauses honest senders

**Fixed.** A model found it by reading the fix of [crash-32](crash-32-large-messages-and-refused-payments.md).

**Cause.** Useful calls earned no credit, so any run of 33 nonce gaps or repeats paused a connection, whatever it had sent before. And the resends that follow a failover or a -32002 are all repeats.
The pause is a position in one queue, behind up to 1,024 calls of each flooding connection: by arithmetic 38 s, with 300 of them on four cores. An HTTP batch has its receipts withheld meanwhile.

**Fix.** Up to 4,096 useful calls count in advance. A node's first repeat of a payment from the last 10 s counts neither way.

**Tests.** `TestOnlyMostlyWastedConnectionsAreRateLimited` paused a sender with 80% useful calls for 1.6 s without the credit. `TestOnlyTheFirstRepeatOfARecentPaymentIsAResend` is new.

**What it leaves.** A flood may replay each recent payment once at each node, and more often if the chain has far over 262,144 in 10 s. A flood that reconnects is [not limited](crash-45-floods-that-reconnect.md).
