# api-39: a page of old payments outlasted every attempt of the SDK

**Fixed.** [The long run](../soak.md) suggested it: two listings with pages of 1,000 hung.

**Cause.** `zanzibar_listPayments` filled its page however long that took, and each expired payment can cost the download of a block. The SDK ends an attempt after 4 s, and the next one started over.

**Fix.** A page that has a payment ends 2 s after the call's arrival, or when a further read is refused, with `hasMore`. The API always allowed short pages.
It reads in rounds, of which the first has 2 payments and no deadline, so that each page makes progress. A round is at most 8 times the previous one, and fits half of the remaining time at that one's speed.
One large round with a partial result would not serve descending order, whose rounds are read forward.

**Cost.** A page of 100 recent payments takes three rounds instead of one. That was not timed.

**What remains.** The wait for a turn and the first round are bounded only by their own timeouts. A producer that serves the API itself finishes the read in progress at the deadline.

**Test.** `TestSlowHistoryShortensAPageAndLosesNoPayment`.
