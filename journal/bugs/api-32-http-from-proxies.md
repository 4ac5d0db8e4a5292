# api-32: ordinary HTTP from proxies was refused

**Found by** a model that sent the cookies and tokens of an authenticating proxy. Of 22 valid forms of a request or a handshake, 10 failed.

| Cause | Fix |
| --- | --- |
| fasthttp parses a header in one buffer, which had 8 KiB. | `max_header_bytes`, 64 KiB by default. The refusal names it. |
| The handshake was rebuilt from fasthttp's fields, which keep one `Connection` line, and gobwas/ws accepts only some lists. | The tokens are read from every raw line, and the library gets one fixed form. |
| The idle timeout was 300 s, so the node could close a connection as a balancer reused it. | `idle_timeout_seconds`, 4,200 by default. A full node closes idle connections anyway. |

**Cost.** Each HTTP connection keeps that buffer, also while it is idle: fasthttp's `ReduceMemoryUsage` does not release it when bodies are streamed. 50,000 would take 3.1 GiB, so idle connections are closed past 1 GiB, which is 16,384 of them.
A WebSocket kept the buffer too, and now leaves it behind after the handshake. Growing the buffer on demand would need a second HTTP parser in front of fasthttp, and was not built.

**Tests.** `TestRequestsInTheFormsThatProxiesSend` and `TestValidFormsOfTheWebSocketHandshake` failed before. `TestIdleConnectionEndsAtTheConfiguredTimeout` and `TestHeaderBuffersOfIdleConnectionsAreBounded` cover the limits.
