# crash-7: a producer panicked for a key that its file held

**Found by** a model testing key changes. The last producer, paused across its own change, resumed and panicked.

**Cause.** Only a timer of 500 ms read the key file again. The producer learned of the change and had to seal within that time.

**Fix.** The signer reads the file when it lacks a key. If the key is really absent, the step ends before anything is sent, and the process exits with an error that names the file.

**Test.** `TestSealerLoadsAKeyThatItsFileHasGained`.

**Cost.** One read of a small file in the sealer's step, once per change at most.
