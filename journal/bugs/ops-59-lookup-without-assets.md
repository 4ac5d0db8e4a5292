# ops-59: the status page's lookup hid assets, hung, and showed payments without a token

**Found by** a model using the status page as a support agent. It is fixed.

**How it showed.** 50.00 USD read "5,000", and a holder of USD had "Balance 0". A freeze, an approval or an asset's creation stayed at "Looking up…".
"N payments sent" was the account nonce. A tab showed a payment again without a token. A healthy cluster showed "Leader none" at some handovers.

**Cause.** The lookup predates the payment types, and knew only native transfers. A payment without one had `"transfers": null`, and the exception left the placeholder.
The tab's memory of final payments took every error for an outage, also status 401. The nodes' reports are not simultaneous, so each producer can report itself as a follower.

**Fix.** Answers carry each transfer's asset, the events decoded by their ABIs, the balances in all assets, the freeze, and whether older payments exist.
Every amount has the symbol and the address of its asset, because symbols are not unique. A failure to render is shown as an error.
A remembered payment needs the token that fetched it, unexpired, and a 401 clears the memory. Without a reporting leader, the page takes the one of the freshest proven view.

**Siblings.** During an upgrade, an earlier node answers or relays without assets. The page then shows no transfers instead of wrong ones.
An abandoned call whose effects the node lacks would have read as a plain transfer, and now has no details.

**Tests.** `TestLookupsNameTheAssetOfEachPaymentType` and `TestLookupsOnAPrivateChain`, in Chromium, and `TestHandoverBetweenTheReportsHasALeader`.

**Cost.** A lookup of an address reads one record for each asset of the chain, at most 65,536.
