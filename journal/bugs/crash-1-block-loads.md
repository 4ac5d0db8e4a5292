# crash-1: one batch of proofs takes a producer past 4 GiB

**Found by** a model stress-testing the API: 1,000 calls of `zanzibar_getPreconfirmation` for payments with 100 KiB memos.

**Cause.** Each call loaded its own copy of the block. Only a gateway's archive client shared and bounded those loads. Block reads and payment proofs shared the load of one block, but not of many, and held the block while they waited for a turn to encode it.

**Fix.** Every block that the wallet API reads from the history goes through `blockLoad`, which holds one of 8 slots until the result is built. Connections take turns for them. Preconfirmations of one block share its tree, and so one load.
The same search found three more: a waiting proof held its payment's memo, a producer ran any number of history lookups at once (now 256), and a waiting `eth_feeHistory` held 16 KiB of empty errors.

**Tests.** `TestBatchesLoadFewBlocksAtOnce`, `TestLookupsOfManyConnectionsAreBounded`. On real processes, on three shared cores, the batch took the producer from 219 to 701 MiB, and every call was answered.
`TestFloodsStayUnderAMemoryCap` sends 10 batches of 1,000 calls of each large read to real nodes, under a cap of 3 GiB. The greatest peak was 1,516 MiB; without these fixes the listings passed the cap.

**Cost.** A call that has no slot after 5 s gets -32005.
