# client-24: one large memo blocked a feed for good on a slow link

**Found by:** A model testing the clients, at 512 kbit/s. A statement failed at 6 Mbit/s.

**Cause.** A whole event had to arrive within 3 block intervals, and a whole response within 4 s. Every retry met the same message.

**Fix.** In Go, each 4 KiB starts the timeout again, and the transfer of an event is not counted as lag. A browser shows no part of a message, so in TypeScript each connection that ends in silence doubles the next one's extra time, until the stream passes that point. After a page times out, the statement asks for one payment, and doubles that.

**Test.** `TestLargeMemoArrivesOverASlowLink`, `TestLargeMemoIsSentOverASlowLink`, `TestPagesShrinkOnASlowLink`, and "an event that takes longer than the allowed lag still arrives".

**Cost.** A follower stays on a slow gateway while a backlog arrives. TypeScript reconnects a few times before the first large event. An upload counts as progress when the socket takes it, so what the send buffer holds must still leave within 4 s.
