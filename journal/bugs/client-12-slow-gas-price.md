# client-12: the SDK could not pay a raised fee over a slow link

**Found by:** A model testing the clients, at a round trip of 600 ms.

**Cause.** The request for the price was cancelled after 500 ms, every time.

**Fix.** The request goes on in the background. A signature waits for all of it if the last price is older than the notice of a change. A refusal for the fee teaches the client the base fee that it names, so a frozen quote cannot repeat it.

**Test.** `TestWalletPaysARaisedFeeOverASlowLink`, `TestPayoutsArePaidAfterARaiseThatAFrozenGatewayMissed`.

**Cost.** In an outage, the first `Submit` after 10 idle blocks can wait 8 s, or until its context ends.
