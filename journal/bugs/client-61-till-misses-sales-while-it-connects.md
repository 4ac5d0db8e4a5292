# client-61: at its first start, the till missed sales that were paid while it connected

**Found by** a model testing the clients. d2651fa has it too.

**Cause.** The till said that it was waiting for payments before it had reached a gateway. A stream without a cursor starts at the tail of the moment at which it subscribes.

**Fix.** Without a cursor, it says so only after it has stored its first one durably. So does the till of the TypeScript page. Starting at block 1 instead would release every old sale of the address.

**Test.** `TestTillInvitesNoPaymentBeforeItHasACursor` in `examples/till` failed without the fix, and the finder's script passes. **Cost:** one more sync per event.
