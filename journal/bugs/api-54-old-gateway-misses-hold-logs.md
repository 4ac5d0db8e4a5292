# api-54: a gateway of df36867a missed the logs of a numeric hold ID

**Found by** a model testing the API's fixes. **Fixed.**

**Symptom.** With upgraded producers, `eth_getLogs` on a gateway of df36867a gave `[]` for a hold whose ID has the form of an address. In the other mix, a new gateway listed the hold for the token of that address.

**Cause.** The fix of security-44 took the ID out of the producers' index, from which the old gateway reads such logs. It also left the check of the parties to the producers.

**Fix.** The producers index the ID again, as df36867a does. `zanzibar_listPayments` and the status page omit each payment that has the address only as a hold's ID. An omitted payment does not set `hasMore`. A page that runs out of time moves its cursor past the omitted ones, so that a stranger's holds cannot block a listing. Only that cursor shows the slot of one. A gateway of df36867a still has security-44 until it is upgraded.

**Tests.** `TestListingOmitsAHoldWhoseIDIsTheAddress` failed without the check. `TestHoldIsIndexedButNotListedUnderItsID` covers the index.

**Cost.** One index item for each such event, as in df36867a. A listing reads the holds that it omits.
