# The slowest 1% after a crash

## The problem

`real-storm` had a gap p99 of 335 to 400 ms, for a target of 320, and `mixed-storm` 588 to 641, for 500. [Earlier entries](parity.md) had found the median's parts, and had guessed at the tail.
Wi-Fi people's tail had grown, and nobody knew why.

## Method

A throwaway build logged every packet that the emulated network lost, and every request, keyframe, start and repair, in the workers and the clients. A script then printed the story of each of the slowest people.
Small runs had 180 people on four shared cores, and seven pauses each. Times are in ms, and count from the fault.

A p99 of 1,100 people is eleven of them, and one camera's loss hits nine. So we also measured the two things of which a gap is made, which have thousands of samples: how long tiles stall with no fault, and when they are back after the first flight.

## The floors

| | Near | Wi-Fi | Far |
| --- | --- | --- | --- |
| Round trip, with its jitter | 84 | 70 | 226 |
| The verdict and the claim | 70 | 70 | 70 |
| Half a frame before the fault, and half after the request | 33 | 33 | 33 |
| **A tile** | **187** | **173** | **329** |
| **A person,** by her slowest tile of three, in whole frames | **200** | **200** | **333 to 367** |
| A repair that is under way at the fault adds up to | 130 | 110, and an outage | 130 with parity, 260 without |
| It hits this share of people, by arithmetic | 11% | 15% | Half |
| **p99,** by rough arithmetic | **About 300** | **About 380** | **About 450** |

No successor can shorten a stall that began before the fault. So the tail is set by how quickly losses are repaired on an ordinary day. Far people are over a fifth of `mixed-storm`, whose p99 is about their p95.

## What the slowest people had met

| Group | Cause | Change |
| --- | --- | --- |
| Near, 9 of the worst 16 | A frame's last packet was lost just before the fault. No hole shows that until the next frame, 33 ms later | A lossy camera is asked on suspicion, once it pauses with a layer unfinished. Nothing was done toward viewers |
| Near | The worker waited 5 ms and then for a tick before it asked, and the Go client 6 | A stream that has kept its order for 2 s is asked at once, as libwebrtc does |
| Near | A slot started on its own layer's keyframe, which then lacked a packet, though another layer's was whole | It waits up to 60 ms for any that is whole |
| All | The wait for a publisher's burst to end ran on to the next tick, or the one after | It ends in the partition's first turn after 6 ms |
| Wi-Fi | One burst took the nomination, its copy and the requests, which all left together | A lossy publisher gets them again after 20 and 40 ms |
| Far | A newcomer had no parity for her first keyframe, as the log knew of no loss | Every distant viewer has it |
| All | [Four bugs](bugs/2961-long-gaps-that-a-trace-explained.md), of which two were Wi-Fi's gaps of 600 | |

## What that gains, on four cores

Gaps are shifted to a first flight at 75, since the verdict differs by run. The earlier build had two runs, and the later had one for near people and three for the others.

| | Before | After |
| --- | --- | --- |
| Near: p99 | 339; 357 | 316, from 472 people |
| Wi-Fi: p95 / p99 | 590 / 594; 442 / 461 | 361 / 401 |
| Far: p95 / p99 | 417 / 597; 527 / 602 | 414 / 546 |
| Near, with no fault: percent of the time stalled for over 130, and for over 150 | 1.06 and 0.38 | 0.54 and 0.11 |
| Wi-Fi: a tile is back after the first flight, p95 / p99 | 246 / 397 | 182 / 303 |

The fourth row belongs to the first two changes alone, and holds at full size (0.88 to 1.00 against 0.51 to 0.54). A part of it is the Go client's, and is no gain for browsers. The other changes were not timed apart.
Near publishers were asked on suspicion 387 times, of which 22 were wrong. With the jitter of Wi-Fi and far links half were wrong, which is one needless packet for each camera in about 8 s.

## Against the release

Commits b198e301 and 45a7481d† took turns on 32 cores, each under its own simulator, with no CPU stolen. Every run is listed. The release's third `mixed-storm` broke a promise, and all others passed.

| Scenario | | b198e301 | 45a7481d† | Target |
| --- | --- | --- | --- | --- |
| `mixed-storm` | Gap p99 | 715, 727, 709 | 444, 440, **541** | 500 |
| | Gap p50 | 264, 253, 261 | **247, 265, 267** | 230 |
| | Audio p99 | 343, 342, 358 | **343, 349, 346** | 320 |
| | Freezes | 12,510, 10,355, 12,025 | **7,503, 7,567, 8,054** | 4,000 |
| | Bystanders' p99 | 510, 553, 530 | 379, 335, 388 | |
| | Until 90% of the bitrate, p99 | 1,921, 1,749, 1,978 | 1,778, 1,835, 1,937 | 3,000 |
| `real-storm` | Gap p99 | 412, 372, 378 | **356, 402, 362** | 320 |
| | Gap p50 | 273, 266, 250 | **256, 254, 272** | 210 |
| | Thousand packets for each CPU-second | 83, 96, 95 | 89, 89, 86 | |

**`mixed-storm`'s p99 meets its target in two runs of three, and every other target is missed.** The runs over 500 were not traced. `real-storm`'s gain is within the spread of its runs.
Audio's p99 is a far person's floor of 305 to 325, and the 20 ms until the first flight. By arithmetic over 5,000 of the freezes are the tiles that the pause itself hits, since a keyframe comes six frames after the last.

## At full size the rest is a queue

These are means over the tiles of `real-storm`'s teams, in three runs on 32 cores.

| Step | Full size | Four cores | Floor |
| --- | --- | --- | --- |
| The claim | 69 to 72 | 66 to 69 | 70, by our own rule |
| The first flight leaves | 16 to 19 | 2 to 5 | |
| It reaches the publisher | 45 to 46 | 44 | 41 |
| Her next frame, or one that the page forces | 18 to 19 | 17 | 17 |
| A whole keyframe is at the worker | 57 to 62 | 46 to 48 | 41 |
| The viewer's slot starts | 13 to 20 | 2 to 4 | 0 |
| She has it | 44 | 43 | 41 |

So 40 ms of the median tile's gap are queues, and the slowest of a person's three has about 60. From the first keyframe on, for 150 ms, the successors use 10 to 12 cores, where they had used 2. The clients use 11 to 16, and all else 2 to 4.
That is 25 to 30 of the machine's 32 threads. A third of the successors' time is in sending, and no function of ours has more than a few percent. We could not tell how much of the wait is the successors' own, and how much the simulated clients'.
Webinars have a fifth of the tiles and only a few cameras. In five runs of six their keyframes were captured 20 ms later than others, as forced ones are.

Two designs tried to shrink the queue. They ran in turns, in a `real-storm` that was cut to 9 s. Commit efd470c5† builds both, and the next removes them.

| | Gap p50 / p99 | A tile is back after the first flight, mean | Until 90% of the bitrate, p50 |
| --- | --- | --- | --- |
| Neither | 281 / 375; 281 / 398 under `perf`; 300 / 537, void | 188; 190; 195 | 307 |
| Frames behind a first keyframe wait until all have had theirs | 271 / 395; 270 / 398, void | 188; 191 | 303 |
| Only the smallest layer is asked for, and the others within half a second | 261 / 356; 261 / 351; 264 / 364 under `perf`, void | 176; 177; 185 | 870 to 910 |
| Both | 269 / 368 | 177 | 891 |

**The smallest layer gains 12 ms on average and about 25 at p99, and was not kept.** It meets neither target, and for that the median person has 180p for 0.6 s. The successors were as busy with it, since a frame costs a trip through the kernel whatever its size.

## Weighed, and not built

| Idea | Why not |
| --- | --- |
| Padding behind each frame, so that a viewer sees the loss of its end | It would take 33 ms off half of her stalls, for 45% more packets |
| Parity for near people | It follows four frames, which is no quicker than their repairs |
| Nominate publishers at the first suspicion, and so overlap the round trip with the verdict | It would gain 35 ms, but every short stall would then bring keyframes from everybody |
| Feed the standby the smallest layer, so that it has a picture at the claim | That cuts a long gap in two, and shows one stale frame. Nobody would see a gain |
| Send a far viewer her first keyframe twice | It helps one person in 1,000, and on a real link holds up her other tiles |
| Repeat an idle person's first report by the counter of prompt reports, in place of a time of its own | A prompt report restarts the interval. Her next would come up to a second later, where it comes within 750 ms, and a takeover's people would report together ever after, since all arrive within one round trip |

## Real browsers

`sdk/js/test/bursts.measure.ts` has Chromium and Firefox watch each other, 80 ms away with 0.5% lost, and drops one burst at the worst moment of each pause. Commit 614bbe3f and the new build took turns, with eight pauses a run.
Cells are the video gap's median in each run.

| The burst takes | Viewer | Before | After |
| --- | --- | --- | --- |
| The first flight, for 30 ms | Chromium | 467; 447 | 265; 267 |
| | Firefox | 385; 550 | 367; 316 |
| The first keyframe, for 60 ms | Chromium | 366; 385 | 317; 458 |
| | Firefox | 532; 600 | 634; 717 |

**The repeated first flight gains in browsers. A lost keyframe does not, and may be worse.** The second runs shared their cores with other tests. A trace showed Firefox's keyframe fetched and sent on after about 370 ms.
Chromium's was asked for only after 430 to 510, by when it was about to make another. It had sent only a few packets since, so nothing showed the loss sooner. The quicker repairs and the choice of a whole keyframe were not timed in browsers.

## `mixed-storm` by group

A throwaway build of bbc4dcd98 listed each affected person's gaps and freezes, on 32 cores. **All six runs were void,** as the host withheld 4 to 13% of the CPU. Cells have the two with the least lag, and serve only for proportions.
The other four had 8,856, 6,503, 9,399 and 12,434 freezes, and a gap p99 of 557 to 2,523.

| Group | People | Video gap p50 | Its p99 | Audio gap p50 | Freezes that begin within 250 ms | In the rest of 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| Near | 1,276; 1,114 | 257; 261 | 373; 365 | 206; 200 | 3,174; 2,863 | 44; 30 |
| Wi-Fi | 199; 351 | 261; 275 | 614; 613 | 176; 187 | 528; 964 | 47; 57 |
| Far | 397; 285 | 423; 430 | 663; 646 | 348; 336 | 1,126; 789 | 132; 122 |
| All | 1,872; 1,750 | 268; 267 | 499; 517 | 206; 200 | 4,828; 4,616 | 223; 209 |

The whole runs had 6,680 and 6,369 freezes. So 72% are the pause itself, at 2.6 for each person, 3% follow it, and 24% are other people's or come at other times.
No repair can bring them to 4,000. That takes a gap under the 183 ms that make a freeze, and a near person's floor with a keyframe is 200.

## In turns with the last release, at cfbfa795†

Each build ran its own simulator on 32 cores. The release's first `real-storm` was void, and its first two `mixed-storm` and last `silent-storm` failed. All of the new build's runs passed.

| | b198e301 | cfbfa795† |
| --- | --- | --- |
| `real-storm`: gap p50; p99 | 312, 258, 256; 530, 372, 373 | 258, 241, 261; 358, 346, 355 |
| Its packets for each CPU-second, in thousands | 76, 101, 99 | 85, 90, 97 |
| `mixed-storm`: gap p50; p99 | 307, 254, 262; 774, 649, 713 | 267, 270, 266; 515, 457, 496 |
| Its audio p99; its freezes | 390, 350, 355; 9,786, 10,953, 12,955 | 362, 367, 348; 7,268, 7,839, 8,383 |
| `silent-storm`: gap p50; p99 | 177, 172, 167; 261, 240, 225 | 193, 180, 203; 291, 315, 283 |

**`silent-storm` is slower than in the release,** by about 50 ms at the p99, and so is `real-storm`'s audio, by about 25. Neither is traced. The workers use 3 to 5% more CPU in `silent-storm`, whose machine is 80% busy.

## Each target, and what is left

| Target | Measured | Where the rest goes | What was tried |
| --- | --- | --- | --- |
| `real-storm`, p50 of 210 | 241 to 261 | A floor of 200, and about 60 of [queues](#at-full-size-the-rest-is-a-queue) | Two designs against the queue, and [a smaller keyframe](parity.md#what-each-change-gains) |
| `real-storm`, p99 of 320 | 346 to 358 | The same floor and queues, and up to 130 for a repair that was under way | [Quicker repairs](#what-the-slowest-people-had-met), parity for first keyframes, and resuming with no keyframe |
| `mixed-storm`, p50 of 230 | 266 to 270 | Over half of its people are near, so it has `real-storm`'s parts | The same |
| `mixed-storm`, p99 of 500 | 457, 496 and 515 | A far person's floor of 333 to 367, and up to 130 for a repair. The runs over 500 were not traced | [Parity](parity.md) on both legs |
| Its audio, p99 of 320 | 348 to 367 | A far person's floor of 305 to 325, and 20 until the first flight | Nothing but an earlier verdict would help, and that was [weighed](#weighed-and-not-built) |
| Its freezes, 4,000 | 7,268 to 8,383 | [About 72%](#mixed-storm-by-group) begin at the pause, which alone is over the target. A quarter are not the fault's | Parity. Resuming with no keyframe nearly halved them, and cost the p99 |
| Bytes for five people, a gallery and a screen | All three are met | [By kind of byte](bytes.md#where-the-bytes-go) | |
| A screen is back within 2 s | 2.6 to 8.1 s | [Six parts](bugs/1132-a-screen-after-a-crash.md#in-av1), of which sending the page alone takes up to 2.7 s | Four changes, in the same entry |
| A packet's CPU, as at c2244db | 16% more | [Thirteen rows](packet-cost.md#where-it-has-grown-once-calls-have-settled), led by inboxes with their turns and by readings for bills | Trials and ideas in the same entry |
