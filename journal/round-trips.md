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

The slowest join got worse, and we did not find out why. The scenario's losses are seeded, so it may be one person who now loses several
flights. Dropping each datagram of a handshake in turn cost at most 115 ms, with the retry then shortened from 100 ms and two round trips to 100 ms and one.

## What is left

A join's floor is now five round trips, 400 ms, and the aim of 450 at p50 is missed by about 20.

| Option | Why not yet |
| --- | --- |
| Send `Join` or `Resume` in the upgrade request | It saves one more, for browsers too. But dials race, so each would be a join that may commit, and tokens and secrets would pass through proxies' header logs |
| Carry the first DTLS flights in `Join` and `Attached` | It saves one more in Go, and a browser cannot do it. The simulator would flatter us further |

Browsers get neither of the two gains: a page cannot send ahead of ICE. The simulator's `browser` groups still wait, as they should.
