# security-41: whoever could write the storage could hide a payment, or show a replaced block

**Found by** a model reading the code against the manual.

**Cause.** The index in the storage had only CRCs, and is evidence twice: that a hash is unknown, and that a block of an earlier generation is on this chain. The certificates in an object were not verified either, so a forged one also kept the real one out.

**Fix.** A producer signs the SHA-256 of each chunk of an index file, with the file's key and its generation, and stores that beside it. It zeroes each chunk that it reads and that differs, so the existing code rebuilds the page from its parity or drops the file. A file signed in an earlier generation is checked against the chain at every start, and left out if the blocks for that are gone. Forged certificates are omitted. The index files themselves are unchanged, so df36867a reads them.

A file without digests is used only by the disk on which df36867a wrote it, until that has read and signed it. The manifest shows this: only an earlier release advances it without `storage.json`.

**Rejected.** Digests only on the local disk would make each new disk index the whole history again. A tree of digests in the storage would double the requests of a lookup.

**Failed attempt.** A file that failed during the opening of the index was kept, and so failed every later opening. It is now left out.

**Tests.** `coldforgery_test.go`, and `TestForgedCertificateInAnObjectIsNotServedAndHidesNone`.

**Cost.** 16 bytes of memory per 4 KiB of index, and at most 32 MiB a file: beyond 8 GiB the chunks grow, and with them each lookup's download, and a damaged chunk then costs the file. The upgrade reads the index once. A new disk whose predecessor never ran this release indexes the stored blocks again.

**Limit.** The signature at the upgrade covers whatever the files hold then.
