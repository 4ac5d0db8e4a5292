# client-69: the till of the TypeScript page lost sales when its output failed

**Found by** a model testing the fix of [client-64](client-64-documented-till-repeats-sales.md), which caused it. It was never on a released build.

**Cause.** That fix repeated the mistakes of client-59 and client-63: it recorded a sale before a `console.log`, which does not throw, and synced no directory.

**Fix.** As in the Go till, a sale is pending until a write that throws has printed it, and one that stays pending asks for a check.

**Test.** `TestDocumentedTillReleasesEachSaleOnceAcrossARestart` in `test/typescript` failed without the fix. **Cost:** one more sync per sale.
