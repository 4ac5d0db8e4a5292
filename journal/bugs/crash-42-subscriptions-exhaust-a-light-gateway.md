# crash-42: subscriptions could use up a light gateway's connections

Each subscription on a light gateway opens a TLS connection to a replica, and one WebSocket may have 10,000 subscriptions. `newHeads` needs no token.

- The limits were checked after the connection was open, so a refused subscription cost both nodes a handshake, and the connections that were being opened had no bound.
- Those connections were in no budget of open files or of ephemeral ports. A light gateway that had used them up could not connect to a producer, a broker or a replica again.
- With a low limit of open files they could fill a replica's cluster port, which then refused the links that carry all reads of every light gateway.

A subscription now takes its budget before it connects. A light gateway has at most 16,384, which come out of the public port's connections, and a replica's WebSockets leave an eighth of its cluster port free.
`TestSubscriptionPastTheLimitOpensNoConnection` failed before. No release had the bug.

On a devnet with a limit of 20,000 open files, three WebSockets asked for 10,000 subscriptions each. Before, the light gateway had 19,678 open files and logged `too many open files`.
Now it has 6,144, and refuses the other subscriptions by the name of the limit.

Sharing one connection among subscriptions would lift the limit, but then one slow reader would delay the others, or need flow control of its own.
