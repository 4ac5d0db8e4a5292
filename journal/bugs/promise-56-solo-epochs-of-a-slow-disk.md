# promise-56: a starting producer with a slow disk opened a solo epoch in every step

**Found by** seed 4,079,150,135: more than 12 epochs in 50 ms. No promise broke before that check ended the run.

**Cause.** A producer that has heard no quorum since its start goes solo without the timeouts of an election. One whose disk is much slower than a voter's steps down.
Of three producers, that voter completes a quorum, so the two rules exclude each other. Of five, both held at once.

**Fix.** The first rule does not apply beside a faster voter. That voter goes solo, and the watchdog still seals at the deadline. Only that seed tests it, in `TestSeedsThatOnceFailed`.
