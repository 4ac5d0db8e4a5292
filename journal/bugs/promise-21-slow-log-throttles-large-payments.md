# promise-21: a slow log throttled large payments

**Found by** a model testing the core. With 300 ms between gateways and brokers, about 85 payments of 5 KB were sequenced per second, and the rest refused. A dead log refused none.

**Cause.** Each batch of large payments waited for the brokers' acks of the previous one, for up to a block interval.

**Fix.** The wait is 40 ms at most, and there is none if the log's round trip is longer than that.

Ignoring the log whenever its breaker is open was not built. Large payments can themselves open it, and at the full rate would keep preconfirmations off for as long as they come.

**Test.** `TestLargePaymentsWaitOnlyForALateLog`. It required the old throttle, 1 to 16 payments a second with a distant log. It now requires all 128 there, and 40 to 64 with slow disks at the brokers; the old code gives 8 and 6.

**Cost.** A near log with slow disks still slows large payments, to about 6 MiB/s, and gets that much even if it cannot take it.
