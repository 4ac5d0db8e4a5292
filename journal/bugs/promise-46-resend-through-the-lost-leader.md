# promise-46: after a takeover, a resend could take the route of the lost leader

Above 10,000 payments/s, some takeovers delayed a gateway's payments in flight, and those with later nonces, by 1.2 s instead of 0.2 s. Nothing was lost or answered wrongly.

A leader's own route gives the last answer before it stops, because the others have a hop more. All other routes are then slow. The gateway did fail the route of the lost leader, but a
failed route is the last resort while all others are slow. So the first copy went to the lost leader again, and the second waits 1 s.

It showed in the scenarios `leader-pause` and `leader-kill` at 15,000 payments/s: in 1 of 2 runs with the checks spread over all producers, and in 3 of 7 with the leader checking all.
A trace of the resends named the route.

That route is now unusable until a probe on it is answered. With no usable route, payments go straight to the leader. `TestRouteOfALostLeaderIsNoLastResort` failed without the fix.
Six runs with the fix, on four shared cores, had no delay of 1 s. The worst latency was 239 to 270 ms in five, and 657 ms in one, which was not traced.
