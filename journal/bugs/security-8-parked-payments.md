# security-8: payments behind a nonce gap got other wallets refused

**Found by** a model testing the API under stress. 60,000 payments behind a missing nonce got 20 to 41% of the other payments at that gateway refused.

**Cause.** Parked payments filled the gateway's one budget. The gateway sent each again every 4 s, which cost a signature check and another place in the parking table.

**Fix.** The leader parks at most 32 MiB per gateway and size, and the gateway's budget has that on top of its 64 MiB. An eighth is reserved for senders with short queues.
The leader merges copies, and reports parked payments every second, which postpones the next copy.

**A failed fix.** The budgets and the merging alone left 637 of 1,429 payments refused: the signature checks of the copies overloaded the producers. With the reports it was 0 of 1,516.

**Tests.** `TestParkedPaymentIsSentOnce`, `TestParkedPaymentsOfOneOriginAndSizeLeaveRoomForOthers`, `TestCopiesOfAParkedPaymentShareOneRequestAndOneRefusal`, `TestRefusalOfMergedCopiesAnswersAllOfThem`.

**Cost.** One gateway can have about 26,000 plain transfers of long queues parked, where it could have 59,000. The first signature check of each is still free for its sender; only the rate limits bound that.
