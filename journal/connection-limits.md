# Connection limits

**Problem.** With `ulimit -n 4096`, 4,200 idle connections ended a gateway or a producer: fasthttp returns from `Serve` on any accept
error that is not a timeout. `max_connections` (50,000) knew nothing of the limit of open files. The cluster port allowed 4,096 pending
handshakes and the metrics port any number, so each could also take the descriptors that the next block file needs.

| Option | Verdict |
| --- | --- |
| Retry the accept | Needed, but alone it moves EMFILE to storage and links. |
| `netutil.LimitListener` | It stops accepting at the limit. Idle connections then lock out health checks and wallets until they time out, and a load balancer sees a hang. |
| Close new connections at the limit | The same lockout, only faster. |
| Evict the least recently active connection | It would close quiet subscribers, and needs a lock or a clock read for each message. |
| Evict a connection that waits for a request, oldest first (chosen) | Two atomic stores for each HTTP request, none for a WebSocket message. |

The shares are fixed fractions of the limit (`internal/network/connlimit`). One shared pool would use descriptors better, but a flood of the
public port could then take the metrics port's, when an operator needs it most.

**Result.** Under `ulimit -n 4096`, with 4,200 idle connections to each of the API and metrics ports, a gateway held 2,778 descriptors and a
producer 2,785. Both answered `/readyz` and took a payment to final on a new connection.

**What it does not solve.** WebSockets are never evicted, so idle ones can fill the API's share. `max_client_websockets` bounds one client, but its
default must allow for a load balancer that is not listed in `trusted_proxies`.

The PROXY protocol was not built. It serves only balancers that pass TCP through, and its reader would sit between `socket.Conn` and the descriptor.

**A wrong step.** `jsonrpc.Server.Serve` first wrapped every listener itself. That gave the wallet API's tests a `socket.Conn`, whose raw system calls hide
the order of request and response from the race detector, and 14 of them failed under `-race`. The node now wraps the listener.
