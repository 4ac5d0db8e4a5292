# crash-15: closing 40,000 subscriptions silences the other merchants

**Found by** a model stress-testing the API: 2 to 4 s without an event or a heartbeat.

**Cause.** Each removal searched the list of every address that it followed, under the feed's mutex. The feed also waited for that mutex behind all the removals.

**Fix.** The members keep the index of each element. Subscribers queue on a second mutex, so the feed waits behind at most two.

**Test.** `TestMembersThatShareAddressesAreRemovedInLinearTime`. On real processes the greatest silence was 57 ms.

**Cost.** One more map element for each followed address.
