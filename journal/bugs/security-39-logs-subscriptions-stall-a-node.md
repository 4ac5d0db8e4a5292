# security-39: `logs` subscriptions that match nothing stalled a node

**Found by** a model testing gateways. **Fixed.**

**Symptom.** With 10,000 such subscriptions on one connection, 29 of 100 payments of other customers failed or took over 1 s.

**Cause.** Each block made all of them runnable, and each scanned it without a compute slot. The event loop waited behind them in the run queues.

**Fix.** The subscriptions of a connection read a block one after the other, in a compute slot that they give up every 4,096 logs. Blocks that have left the view are loaded two at a time. A connection that cannot keep up falls behind alone, and is closed after 256 blocks. In the same run no payment failed, and the slowest took 37 ms.

**Test.** `TestLogsSubscriptionsOfAConnectionReadOneBlockAtATime` failed first.

**Cost.** All `logs` subscriptions of a node share its compute slots.
