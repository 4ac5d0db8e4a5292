# client-14: a follower ended at a producer's URL

**Found by:** A model testing the clients, which restarted the only gateway of the list.

**Cause.** It gave up on -32601 after as many failures of any kind as it had URLs.

**Fix.** It gives up only once every URL has answered -32601, as the TypeScript package does.

**Test.** `TestFollowerOutlastsAnOutageOfItsGatewayBesideAProducer`.

**Cost.** None.
