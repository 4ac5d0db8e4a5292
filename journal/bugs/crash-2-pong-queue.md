# crash-2: pings queue pongs without a bound

**Found by** a model stressing the API.

**Cause.** The reader waited for the send queue only between messages, so pings inside a fragmented message were never held back. Between messages each connection could still queue 64 MiB of pongs.

**Fix.** At most 16 pongs wait on a connection. A further one replaces the newest, as RFC 6455 permits.

**Tests.** `TestUnreadPongsAreBounded`, `TestNewestPingIsAnswered`. **Cost:** a client that floods pings gets fewer pongs.
