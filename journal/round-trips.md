# Round trips in a join and a resume

At 80 ms away, round trips are nearly all of the cost. These are the client's.

## The count

| A join | Round trips | Now |
| --- | --- | --- |
| TCP, and the upgrade (one more with TLS) | 2 | The SDK fetches its token and makes its certificate meanwhile |
| `Join` to `Attached` | 1 | |
| The first ICE check | 1 | None in Go: the ClientHello goes right behind the check |
| DTLS | 2 | |

| Video after a crash | Round trips | Now |
| --- | --- | --- |
| The notice | 0.5 | |
| The publisher's check and its answer | 1 | None in Go: the keyframe goes right behind the check |
| The keyframe, up and down | 1 | |
| A lost packet of it, on either leg | 1 each | |

Audio already went behind the check, and the keyframe waited for the answer only because a browser's must. If the first check is
not the one that is answered, the worker may have dropped what followed it, so the client sends the hello again, or makes another keyframe. That
is the moment at which it used to send the first, so a lost check costs no more than before.

## What each gave

`scenarios/last-mile.yaml`, in turns, on a machine with a load average of 40 to 80. The two changes act on different figures, so
each row is one change's own gain. A third run of the new build was void, with a generator 208 ms late, and had 2,462 ms for the kill.
Failure detection still took 285 ms here.

| ms | Before, three runs | After, two runs |
| --- | --- | --- |
| Join p50 | 573, 549, 592 | 469, 477 |
| Join p99 | 858, 815, 858 | 907, 709 |
| The slowest join | 1,003, 821, 1,137 | 1,524, 1,452 |
| Kill, gap p50 | 278, 331, 291 | 231, 223 |
| Kill, gap p99 | 455, 469, 432 | 382, 313 |
| Pause, gap p99 | 731, 702, 825 | 688, 656 |

The slowest join got worse, and at first we did not find out why. The scenario's losses are seeded, so it may be one person who now loses several
flights. Dropping each datagram of a handshake in turn cost at most 115 ms, with the retry then shortened from 100 ms and two round trips to 100 ms and one.

## What is left

A join's floor is now five round trips, 400 ms.

| Option | Why not yet |
| --- | --- |
| Send `Join` or `Resume` in the upgrade request | It saves one more, for browsers too. But dials race, so each would be a join that may commit, and tokens and secrets would pass through proxies' header logs |
| Carry the first DTLS flights in `Join` and `Attached` | It saves one more in Go, and a browser cannot do it. The simulator would flatter us further |

Browsers get neither of the two gains: a page cannot send ahead of ICE. The simulator's `browser` groups still wait, as they should.

## The slowest join was bad luck

A trace of its datagrams shows three lost out of seven: the worker's first flight, its last, and the client's repeat, after which the wait had doubled.
Losses are seeded, so the same person draws them in every run. With quicker commits the join's p50 is 454 to 457 ms, of which 410 is round trips and their jitter.

## A lost first check

Whatever goes right behind a lost check is dropped, which cost a join 115 ms, and a publisher's viewers a round trip. That check now goes out twice.
We did not measure it by itself: it touches one join or publisher in a hundred.

With a verdict at 77 ms, five kills and five pauses of `last-mile.yaml`'s rooms gave a p99 of 430 ms for both. The scenario itself, with one fault of each kind, then gave 333 and 364 for the kill and 404 and 423 for the pause, and joins of 454 and 472 at p50.
An HD keyframe is 50 packets, so at 1% loss
most need a repair on one leg, which is the median of 230 ms, and the p99 needs three. Sending each repair twice would thin that tail. We left it, since in the Go client alone it would only flatter the simulator.

## Chromium's offer

From the route to the new pair being selected, in ms, for three Chromiums in one call through 14 kills, on a busy machine:

| | Offer made | Offer set | Answer set | Selected: median, and second longest |
| --- | --- | --- | --- | --- |
| An ICE restart | 8 | 26 | 41 | 87, 111 |
| A plain offer, and new credentials in the answer alone | 7 | 20 | 37 | 76, 113 |
| The last offer again | 0 | 17 | 33 | 66, 82 |

The last is wrong as it stands, since an old offer would switch simulcast layers back. So the SDK makes and sets an offer a second after each change, and a handoff
only answers it, which should save the 17 ms too. A relayed client also keeps its allocation. Firefox refuses new credentials without a restart, and does not need this: it checks at once.

With the offer kept ready and quicker servers, video's median after a kill on a loaded worker went from 154 to 120 ms in Chromium and from 150 to 133 in Firefox.
On 14 crowded hyperthreads the same test gave 151 and 167, with a longest of 223 in 14 kills, and 273 in 13 pauses.
Chromium's sound hardly moved, from 179 to 168, though its packets return before the pictures do. We suspect that its audio buffer holds them after a hole, and have not looked.

## A worker lost with its gateway

The client waited 300 ms for media, and 300 more for a pong. A handoff is now announced within about 100 ms, so steady media is missed after 150.
With both paused four times, the gap's p50 went from 637 to 501 ms, and its p99 is 503. Uneven media keeps 300, or a screen at five frames a second would cause a ping for each.

## The standing offer is withdrawn

Commit 1a59a70 kept an offer ready in Chromium, and took a new worker's ICE credentials without restarting its own side. After three takeovers in a row whose answers were held back,
Chromium then sometimes made a second transport, and once heard nobody afterwards. With four copies of that test at once, 8 of 12 runs failed with the commit and 0 of 8 without it.
Which half is at fault was not traced, so both are gone. Chromium's gaps have not been measured since.
