# crash-35: a bad sector ended a node at its start

**Found by** a model that read the kernel's source. The entry store reads with `O_DIRECT`, and tolerated only EIO. A direct read reports a medium error as ENODATA and a failed integrity check as EILSEQ.

**Fix.** `diskio.IsUnreadable` lists the errors of a failed request and of corrupt file system metadata. Other errors, such as EINVAL or EMFILE, still stop the start: they say nothing about the data.

**The rest of the kind.** `strace` injected ENODATA into every read of each other file of a producer, a broker and a gateway, one file for each start. All kept running, except with `identity.json`, which is documented to stop a start if it is corrupt.

**Test.** `TestUnreadablePageLosesOnlyItsRecord` now runs with three errors. It failed for the two new ones.
