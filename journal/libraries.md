# One library for each job

The tree had two libraries each for LRU caches, JSON parsing and WebSockets.

| Job | Kept | Removed | Cost |
| --- | --- | --- | --- |
| LRU | go-ethereum's `common/lru` | hashicorp/golang-lru, which had one user | Not measured |
| JSON | gjson, which the nodes use | fastjson, in the load generator | Classifying a 1.1 KB receipt took 0.51 to 0.60 µs. It takes 1.5 to 2.1 µs, and 0.9 to 1.0 µs for validation. |
| WebSocket | gobwas/ws, which the server uses | coder/websocket, in the SDK | `client/websocket.go`, because `ws.Dial` cannot upgrade through an `http.Client` |

The times are from three runs on a shared AMD EPYC. gjson accepts malformed input, so the generator validates first; otherwise it would miss a broken encoder.

The SDK first used `wsutil.ControlFrameHandler` for all control frames. That handler takes close status 1013, which a stale gateway sends, for a protocol error and drops
its reason. A new test found this.

gorilla/websocket stays in tests, as a client that shares no code with the server. go-ethereum requires it anyway.
