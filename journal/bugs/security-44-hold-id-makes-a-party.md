# security-44: a hold's ID that looked like an address disclosed the hold

**Found by** a model testing stock clients. **Fixed.**

**Symptom.** With a left-padded address as the ID, the token of that address read the hold's logs, and had the payment in its listing.

**Cause.** Every topic in the form of an address counted as a party.

**Fix.** The ID of a hold is none. A listing checks each payment that its index finds, so old items do no harm. `eth_getLogs` no longer reads listings for topic 2 unless the filter excludes holds, since it would miss them.

**Beside it.** A party sees the gas of the whole envelope. Another figure would be false, so docs/access.md now lists that.

**Test.** `TestHoldIDThatLooksLikeAnAddressMakesNoParty` failed first. **Cost:** such a filter scans blocks, unless it names an asset or an event.
