# client-28: with blocks of 100 ms, followers left a healthy gateway

**Found by:** A model testing the clients: 29 failovers in 15 s. It had been a lead.

**Cause.** The allowed lag was 3 block intervals, but heights arrive in heartbeats, whose 300 ms do not scale.

**Fix.** Both SDKs allow at least 1.5 s, and credit all blocks of one heartbeat.

**Test.** `TestProgressWatchAllowsForHeartbeatsThatAreRarerThanBlocks`, and "heartbeats that are rarer than blocks cause no failover".

**Cost.** On such a chain, a frozen gateway is left after 1.5 s.
