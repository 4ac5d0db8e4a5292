# api-16: sends got no answer when their node stopped

**Found by** a model testing the API under stress, and reproduced by one testing clients.

**Cause.** A stopping node waits 3 s for its calls, and a send may wait 30 s.

**Fix.** After 2.5 s each send ends as at its timeout: with -32005 if it was never forwarded, with its hash or error 4 if it is accepted, and otherwise with -32002.

**Test.** The column "one producer left" of `test/stockclients`.

**Cost.** None.
