# api-12: a response that is read at 20 KB/s is closed

**Found by** a model stressing the API.

**Cause.** Progress meant a completed write of 256 KiB. The kernel wakes a blocked writer only when a third of its send buffer is free, and that buffer grows to megabytes. Smaller chunks therefore cannot help, and a timed-out write cannot be repeated under TLS.

**Fix.** While a write may block, a goroutine reads the length of the socket's send queue 16 times per timeout, and extends the deadline when it has changed.

**Test.** `TestSlowlyReadResponseIsComplete`, over HTTP and WebSocket. **Cost:** one goroutine for each large or blocked write.
