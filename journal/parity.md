# Parity, and the slowest people after a crash

## The problem

`mixed-storm` had a gap p99 of about 700 ms, for a target of 500. A fifth of its people are 220 ms away and lose 0.5% each way, so its p99 is their p95.
One of them gets about 250 packets a second. By arithmetic, half are waiting for a retransmission at any crash, on one leg or the other, and a quarter lose a packet of their first keyframes. Either adds a round trip to the gap.

## The floors

Times are in ms. A gap runs from the last frame, through the verdict and the claim, to the first keyframe.

| Group | Round trip | Half a frame, twice | Verdict and claim | Video's floor | Audio's floor |
| --- | --- | --- | --- | --- | --- |
| Near | 80 | 33 | 70 | 185 | 160 to 175 |
| Wi-Fi | 60 to 76 | 33 | 70 | 170, and up to 80 for an outage | 145 to 170, and the same |
| Far | 220 | 33 | 70 | 325 | 305 to 325 |

A person has three tiles, which adds about 25, and a pacer's second burst adds 44. **The far people's audio is at its floor, which lies on the target of 320.** Only an earlier verdict would lower it.
A freeze is a wait of over 183 ms, so nearly every tile that a pause hits freezes once. For `mixed-storm` that alone is more than the target of 4,000.

## The design

Both legs use ULPFEC (RFC 5109) in RED, as browsers do.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Which indexes | The next of the slot's own stream, between frames | libwebrtc gives no retransmitted packet to its FEC decoder, so RTX cannot carry parity. Only Chromium takes FlexFEC |
| Who | Somebody over 150 ms away with a loss in the last 20 s. After a crash, any lossy viewer for her first keyframe | It costs a tenth of the bytes, and a near retransmission freezes nothing |
| How much | A packet after four frames or ten packets | A longer wait is itself a freeze. One for each frame doubles a small tile |
| From what | The bytes as they are sent, XORed into the slot's group | Building packets again from the cache needs no state, but their padding depends on when they left |
| The uplink | Browsers' own, which the SDK offers only when it is distant | They spend 15% on it at any loss |
| Bursts | Nothing | An outage takes whole frames, which one XOR cannot bring back, and those people are near |
| Screens | Nothing | A page has more packets than a receiver keeps for parity |

A successor now takes the round trip from the standby's checks, where it assumed 100 ms at most, and the viewer's losses from the log.

A model that had not written the design reviewed it, and these came of that. A publisher's lost parity is a hole that nobody fills, so the worker closes any hole between two frames that follow each other.
Parity stops when half of a block of indexes is gone, so that a store outage rolls no slot much sooner. It also stops behind a queue, and under shedding. A slot keeps 48 segments, where it kept 24.

## What each change gains

Each cell is one run of the simulator on four cores. The first has 160 far people and two pauses, and the second 236 people, a third in each group, and four pauses.

| | Far: gap p50 / p99, and freezes | Mixed: gap p50 / p99, and freezes |
| --- | --- | --- |
| No parity | Not run | 266 / 770, and 3,014 |
| Toward viewers. A mistake kept the publishers' parity from being used | 378 / 602, and 1,596 | 250 / 612, and 2,416 |
| **Both legs** | 371 / 445, and 820 | Not run |

In the last run, parity mended 85% of the losses toward viewers and 86% of those from publishers. Many of the rest came in the first seconds, before a loss had been reported.
The worker refused 46 of 1,117 packets that it had brought back, which was not traced.

The mixed scenario then took turns on a busy machine, with all of this entry's changes and with none of the parity or the smaller keyframe.

| | Gap p50 / p99 | Audio p99 | Freezes | Near, Wi-Fi and far people's p95 |
| --- | --- | --- | --- | --- |
| With, and void for the generator's lag | 312 / 516 | 420 | 2,294 | 324, 432, 482 |
| Without | 370 / 815 | 563 | 3,144 | 482, 597, 782 |
| With | 225 / 434 | 335 | 1,587 | 257, 313, 380 |
| Without | 263 / 760 | 758 | 2,540 | 299, 399, 757 |

Parity does nothing for audio, so both runs without it met some other delay too, and overstate the gain.

**At full size,** `mixed-storm` took turns on 32 cores with the last release, each under its own simulator. The newer build has other changes too, among them the fix of bug 2391.

| Build | CPU stolen | Gap p50 / p99 | Audio p99 | Freezes | Verdict |
| --- | --- | --- | --- | --- | --- |
| b198e301 | 19% | 428 / 1,237 | 559 | 10,493 | Void, with 3 `unexplained_gap` and 2 `bystander_hit` |
| a4f82f84 | 15% | 362 / 584 | 423 | 8,133 | Void, with 182 `unexplained_gap` that were not traced |
| b198e301 | 3% | 324 / 805 | 391 | 13,472 | Failed: 4 `unexplained_gap` |
| a4f82f84 | 1% | 269 / 641 | 366 | 6,869 | Passed |
| b198e301 | 0% | 281 / 680 | 351 | 12,378 | Failed: 1 `unexplained_gap`, 1 `bystander_hit` |
| a4f82f84 | 0% | 277 / 588 | 344 | 8,047 | Passed |

**Every target is missed.** Far people's median fell from 446 to 496 to about 390, and their freezes by over half. But their p99 is still 425 to 750, and Wi-Fi people's was 553 to 758, against 416 to 690. That is not traced, and may be a cost.
Workers used 3 to 4% more CPU in the last two turns. `real-storm` was not played at full size.

In virtual time, a viewer who is 220 ms away and loses 0.5% had 17 to 36 freezes in 20 s without parity (20 seeds), and 0 to 8 with it (250 seeds).

The next table has 230 near people as in `real-storm`, and six pauses a run. Cells are p50 / p99, with the time until the claim in brackets, since that differs by run.

| | Gap | Freezes |
| --- | --- | --- |
| No parity for the first keyframe | 243 / 346 | 2,995 |
| With it | 235 / 345 (71); 243 / 367 (71) | 3,049; 3,342 |
| **Also a smaller keyframe once the publisher's burst is over** | 211 / 321 (64) | 2,686 |
| A smaller keyframe with no wait at all | 205 / 377 (63); 231 / 575 (70) | 2,626; 3,130 |
| *Not kept:* lossy viewers resume with no keyframe | 223 / 470 (66) | 1,706 |
| *Not kept:* near publishers send parity with keyframes | 248 / 592 | 2,877 |

In the runs with 575 and 592, every room needed an ICE restart at one pause, 5 s after the last. That was not traced, and spoils their p99.

**The first keyframe's parity shows no gain for near people,** whose tail is mostly a loss from before the crash. **The smaller keyframe gains about 20 ms,** but who takes it has the smaller picture for about a second.
Resuming with no keyframe nearly halves the freezes, and still costs the p99, [as before](fetching.md#fetch-or-keyframe).

## Real browsers

`sdk/js/test/parity.measure.ts` has Chromium and Firefox watch each other at 360p, 220 ms away, with 1% lost each way. Each row is one call, and cells are Chromium / Firefox as the viewer.

| | Freezes | Frames a second | Delay, ms | Parity's share, down; up |
| --- | --- | --- | --- | --- |
| No parity, 45 s | 0 / 2 | 28.4 / 26.7 | 464 / 455 | |
| Downlink, 45 s | 1 / 1 | 29.0 / 29.0 | 459 / 450 | 10%; 0 |
| Both legs, 30 s, on crowded cores | 0 / 0 | 29.5 / 26.6 | 464 / 453 | 10%; 15% |
| VP9 with no parity, 50 s, on crowded cores | 0 / 0, and 0 / 11 waits of over 150 ms | 29.0 / 14.5 | 467 / 503 | |
| VP9 with both legs, at the same time | 2 / 0, and 2 / 1 such waits | 29.4 / 14.8 | 425 / 491 | 10%; 12% |

No picture of VP8 was spoilt. With VP9, two to seven a viewer had an unreadable stamp, with parity and without. They come with no loss too, from a block that the encoder leaves stale, and fail the measurement.

**Between crashes, browsers gain far less than the simulator shows.** They hide a retransmission behind a buffer of a round trip, and keep that buffer with parity too. Their temporal layers also let most losses cost one frame.
Both send parity that the worker can use. It brought back 23 of their 66 lost packets, probably because they protect only the base layer. The Go client protects every frame.

`resume.measure.ts` paused the worker ten times in each call, 220 ms away with 2% lost each way, in VP8 and on a busy machine. The builds took turns. Cells are the video gap's median and its worst, in ms.

| | Chromium | Firefox |
| --- | --- | --- |
| With parity | 350, 600; 301, 334 | 334, 700; 334, 566 |
| Without | 317, 417; 334, 547 | 334, 801; 334, 467 |

**That shows no gain at a crash.** Twenty trials cannot show a p99, and at 2% a group often loses two packets. So the simulator's gain is not yet confirmed in browsers. The smaller keyframe was not timed in them at all.
