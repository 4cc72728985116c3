# Where a crash's milliseconds go, at full size

## The problem

[Every target for a crash was missed](viewers-in-doubt.md#the-design-that-was-kept-in-turns-with-the-release), and with no network delay standbys had gained nothing. Nobody knew why.
**The targets for video are still missed.** This entry has what was found and changed, and what is left.

## Method

A throwaway build noted the time of each step in the store, the workers and the clients, for every room, person and tile. The scenarios were cut to end 3 s after their fault, and ran on virtual machines of 32 cores.
Times are in ms, and "a / b" is the gap's p50 / p99. Unless more are listed, **a cell is one run,** and runs of one build differ by 30 ms at p99.

## What each change gains by itself

| Change | Scenario | Without | With |
| --- | --- | --- | --- |
| Recovering rooms get their full share while no other room has video waiting (c4cb390e†) | `crash-storm` | 167 / 216 | 113 / 168 |
| They then share one round's packets, in place of eight shares each | `crash-storm`; `silent-storm`, on a slower host | 139 / 249; 193 / 280 | 117 / 196; 178 / 243 |
| Memory is kept ready for the video (9a21108e†) | `real-storm`, on memory that the machine had never used | 314 / 618; 269 / 440 | 285 / 407; 281 / 401 |
| The verdict comes after a true 70 ms (cef9aa3a†) | From a pause until the verdict, on quiet hosts | 82 to 84 | 62 to 73 |
| A viewer takes another layer's keyframe while her own is unfinished (b83cc842†) | 26 pauses of 200 people, on four cores | 238 / 399 | 238 / 372 |
| A room's first turn goes ahead of other recovering rooms' second (703e64b9†) | `silent-storm`; `crash-storm` | 205 / 344; 106 / 167 | 191 / 254; 117 / 195 |
| *Removed:* publishers are nominated before viewers (55771047, 48669ff0†) | `crash-storm` | 110 / 167 | 113 / 168 |
| *The simulator's:* most cameras key one layer at a time (12f1ef30†) | `real-storm`, on an earlier build | 281 / 421 | 244 / 452 |

**The share was why standbys gained nothing.** A recovering partition weighs an eighth, to protect bystanders. So a room of 13 sent 16 packets a turn, even with loops to spare, and its viewers each needed some six fetched frames.
Its median resumed tile came back at 111 ms, and now at 62. Dropping the discount altogether made a bystander's keyframe take 125 ms in `TestATakeoverOfManyRoomsHoldsUpNoBystander`, so it still applies while any bystander is behind.

**The first HD run on each new machine was its worst:** 492 / 932 with bystanders hit, and later 265 / 543. Large rooms stood still for 140 ms at a time. By arithmetic a successor's caches take 100 MB in their first 300 ms, and its reserve was 64.
These machines give untouched memory at about 1 GB a second. The reserve now grows by a second of the video that one owner's rooms would bring, which is about 200 MB there, and nothing for an idle worker.
A fixed reserve of 512 MB had 318 / 519 on a new machine, so the worker's heap is not all of it: the kernel and the load generator need fresh memory too.

**The first turn's place is not proven by the gap.** It is kept because the last nominations followed the last rooms' start by 10 and 19 ms with it, and by 19 to 71 in six runs without. The `crash-storm` with it also hit 300 more people.

**The last row is no gain of the product's,** and helps any build. So figures from before it must not be compared with those after it. Its p99 of 452 was one webinar's keyframe, which came 250 ms late.

## What Chromium does

The simulator's encoder dated from before the SDK [asked for keyframes by layer](layer-changes.md). We noted each frame of Chromium 156 as it left the encoder, with three layers at 540p.

- In 16 changes of layer, only the layer that was asked for had a keyframe. Two layers had theirs 0 to 280 ms apart, so each has its own throttle.
- The smallest layer leaves first. In the older recordings of both browsers the largest does, and its keyframe fills the pacer's first burst, so that the others wait 44 ms.
- A page can force a keyframe on some layers only. The SDK forced all of them after a crash, also those that had just answered the successor. It now forces only those that are throttled (81ecbbeb†). That was not timed in a browser.

One simulated camera in five still encodes as Firefox does, so that every scenario has the harder case. The frames' sizes were not recorded again.

## How often viewers need a keyframe

| Of all tiles | `real-storm` | `crash-storm` | `silent-storm` |
| --- | --- | --- | --- |
| Start on a keyframe | 98 to 99% | 53 to 59% | 50 to 61% |
| Have lost a packet in the last 20 s | 91 to 98% | 0 | 0 |
| Are not on the logged layer | 8 to 12% | 6 to 8% | 6 to 10% |

The rest watch a camera that somebody else needs a keyframe of, or that has just made one. With a change of layer every 3 s for each person, that is half of the cameras. Of 40 real calls, 36 needed no keyframe.

## The verdict

The wait of 70 ms took 80 to 85. Observers dated a heartbeat by the poll that read it, up to 10 ms late, and the later of two observers counted. The store then looked every 5 ms.
Observers now take the kernel's time of arrival, and the store wakes when the wait ends. So a worker that stands still for 60 to 70 ms with no warning is failed, where that took about 12 more.
`wrong-suspicion` and `stutter`, twice, passed at full size. The half hour's soak was not repeated.

We also tried waits of 60 and 50, with 50 cuts of 45 ms each at every phase of the heartbeat, and with no allowance for earlier cuts. Nobody was failed. **We still kept 70.**
A simulated cut gives a link its bytes back the moment that it ends, where TCP would wait 200 ms to send them again. Then only the next heartbeat helps, after 60 ms of silence. A healthy worker has also been [silent for 59](quick-verdicts.md#where-a-takeovers-time-goes).

## What is left

These are medians from the fault, on a quiet host.

| | `real-storm` | `silent-storm` | `crash-storm` |
| --- | --- | --- | --- |
| The tile's last frame | 19, as frames are 40 ms on their way | -16 | -18 |
| The verdict | 71 | 62 | 11, until the kernel has closed the sockets |
| The claims have reached the successors | 76 | 67 | 19 |
| The room runs | 81 | 73 | 23 |
| The person is nominated | 88 | 78 | 32 |
| The nomination has arrived | 132 | 81 | 35 |
| A resumed tile has a picture | | 111 | 62 |
| The keyframe is captured | 154 | 94 | 49 |
| Its tile has a picture | 260 | 152 | 93 |
| The gap of a person, who has three tiles: p50 / p99 | 281 / 401 | 167 / 218 | 113 / 168 |

**With real media the floor is a keyframe's.** Lightly loaded, the median tile's gap is 200 ms, which is six frames, and a person's is 238 / 372. The worst of three tiles mostly waits for a forced keyframe (33) or the pacer's next burst (44).
Each of the worst had two or three of those, a packet lost before the fault (up to 120), or one lost from the keyframe (90 to 130). **People whom no fault hits have a p99 of 210 to 260 on these links.** Full size adds 30 to 40 of queueing.
A median of 210 needs no keyframe, and on lossy links that [costs the p99](viewers-in-doubt.md#the-designs). Sending each keyframe twice was not built: we estimate 15 ms at p99, for twice the successor's heaviest work.

**With no network delay the limit is the machine.** Servers and clients use 25 of its 32 cores before the fault, and 27 to 31 for 160 ms after it. By our count a takeover costs 27 packets for each person beyond the usual, which is 200 ms of her traffic, and over half of a worker's time is the kernel's sending.
That is the 44 to 58 ms between a keyframe's capture and its picture, and the tail. About a quarter of those packets repeat what the viewer has. They cannot be told by their time, since a pacer may have held them, so they are still sent.
A real fleet spreads one worker's rooms over many machines, and its clients bring their own.

With 5 to 9% of the CPU stolen, all five runs of these two scenarios failed or were void, before these changes and after: joins were refused.

In `real-galleries`, whose successors are nearly full, audio's p99 was 454 to 534 in four runs. Every nomination had left within 100 ms, but a tenth to a half of the people had their path only after 240 to 340 ms.
That is the time of an ICE restart, so we take it that their rooms did not go to a standby. It was not traced further.

## Many faults

`scenarios/bench/recovery-real.yaml` plays seven pauses, isolations and kills, 5 s apart. Its first form had 3,000 people with HD. Faults that frequent leave no time to rebalance, so an isolation hit 2,450 on average, while the old owner went on forwarding.
That run was **void,** with 3% of the CPU stolen and 90 bystanders hit: 280 / 501 for pauses, 246 / 1,470 for isolations and 220 / 354 for kills. It now has 2,000 people, as many as one worker of `real-storm`.
With 200 people and three faults of each kind it passed, at 233 / 368, 168 / 279 and 180 / 300.

## Real browsers

`make bench-browsers TRIALS=5 CALLS=4` gave 20 calls for each fault, on a worker with 1,000 to 2,000 simulated people who all go to one successor. [browsers.md](../docs/browsers.md#gaps) has the table.
Video's median was 233 and 217 after a pause, for a target of 200, and 168 and 151 after a kill, for 140. Audio's was 158 and 109, which meets its 190. Whether any speech was missing was not counted.
Two pauses with only 50 other people had video gaps of 141 to 163, so the miss is the load: one successor's queue, and one machine for everything. The simulator called the run with the pauses void, since it stalled for up to 328 ms.

## What standbys cost

A tenth of `silent-storm` ran with no fault on four cores, three times each and in turns. The machine's speed varied, so the workers' CPU is given as a share of the clients', whose work is the same.

| | c2244db | No standbys are named | With standbys |
| --- | --- | --- | --- |
| Workers' CPU | 0.660, 0.671, 0.679 | 0.702, 0.709, 0.724 | 0.712, 0.707, 0.700 |
| Workers' memory for 610 people, MiB | 389, 385, 385 | 433, 436, 434 | 445, 457, 456 |

So standbys cost no CPU that can be measured, as [at full size](after-the-claim.md#at-full-size), and about 30 KB for each person. The reserve for video came later: by its formula it adds about 90 KB for each person in `real-storm`, and 6 here.
Their checks take [1.1 kbit/s in Chromium and 0.2 in Firefox](standbys.md#what-it-costs). **The 6% more CPU than c2244db is not theirs.** A profile puts about half of it in sorting input into inboxes, which lets [any core serve any room](all-cores.md).

## The final figures

Commit 658def15† and the last release, c2244db, took three turns each under 658def15†'s simulator (`lantern sim --servers`), with no warm-up. Each HD scenario had a fresh machine of 32 AMD EPYC cores, and the two light ones shared a third.
Every run is listed, each scenario's in the order played, and none was repeated. "Withheld" is the CPU-seconds for which the machine waited for its host, and covers both light scenarios of a turn. Packets are thousands for each CPU-second.

| Scenario | Build | Stolen; withheld | People hit | Gap | Audio p99 | Speech lost by those hit | Bystanders' p99 | Packets | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-storm` | c2244db | 2%; 34 | 2,214 | 451 / 10,387 | 432 | 330 / 400 | 227 | 86 | Failed: 452 `unexplained_gap`, 202 `slow_first_picture`, `slow_recovery`; 6,902 tile-seconds paused |
| | 658def15† | 0%; 1 | 2,121 | 265 / 387 | 231 | 97 / 159 | 238 | 91 | Passed |
| | c2244db | 0%; 1 | 2,078 | 411 / 559 | 402 | 286 / 358 | 241 | 96 | Passed |
| | 658def15† | 0%; 1 | 2,160 | 270 / 383 | 214 | 87 / 150 | 241 | 91 | Passed |
| | c2244db | 0%; 0 | 2,157 | 411 / 549 | 410 | 312 / 365 | 223 | 101 | Failed: 421 `unexplained_gap`, 7 `slow_first_picture`; 2,385 tile-seconds paused |
| | 658def15† | 0%; 0 | 2,043 | 252 / 379 | 219 | 81 / 151 | 224 | 93 | Passed |
| `real-kill` | c2244db | 0%; 6 | 2,265 | 381 / 10,289 | 350 | 238 / 309 | 254 | 91 | Failed: 381 `unexplained_gap`, 88 `slow_first_picture`, `slow_recovery`; 5,860 tile-seconds paused |
| | 658def15† | 0%; 1 | 2,128 | 213 / 334 | 170 | 44 / 100 | 219 | 89 | Passed |
| | c2244db | 0%; 0 | 2,220 | 370 / 512 | 349 | 251 / 310 | 226 | 103 | Passed |
| | 658def15† | 0%; 0 | 2,263 | 213 / 333 | 163 | 42 / 91 | 256 | 97 | Passed |
| | c2244db | 0%; 0 | 2,134 | 367 / 497 | 343 | 223 / 294 | 233 | 107 | Passed |
| | 658def15† | 0%; 0 | 2,146 | 204 / 324 | 172 | 48 / 113 | 233 | 99 | Passed |
| `silent-storm` | c2244db | 8%; 101 | 2,428 | 305 / 9,830 | 379 | 200 / 321 | 29,753 | 80 | Failed: 1,048 `unexplained_gap`, 533 `bystander_hit`, 231 `call_dropped`, 66 `slow_first_picture`, `slow_recovery`; 23,277 tile-seconds paused |
| | 658def15† | 0%; 4 | 2,120 | 166 / 233 | 176 | 60 / 120 | 96 | 75 | Passed |
| | c2244db | 0%; 5 | 2,139 | 181 / 233 | 188 | 120 / 160 | 75 | 85 | Passed |
| | 658def15† | 0%; 1 | 2,155 | 159 / 206 | 163 | 60 / 100 | 84 | 77 | Passed |
| | c2244db | 0%; 0 | 2,027 | 182 / 253 | 184 | 120 / 159 | 77 | 87 | Passed |
| | 658def15† | 0%; 0 | 2,124 | 168 / 215 | 181 | 80 / 120 | 73 | 78 | Passed |
| `crash-storm` | c2244db | 0% | 2,134 | 133 / 198 | 140 | 60 / 120 | 159 | 85 | Failed: 1 `bystander_hit` |
| | 658def15† | 0% | 2,017 | 103 / 150 | 114 | 20 / 80 | 85 | 76 | Passed |
| | c2244db | 0% | 2,116 | 111 / 186 | 144 | 60 / 100 | 82 | 84 | Passed |
| | 658def15† | 0% | 2,154 | 107 / 145 | 102 | 40 / 60 | 73 | 78 | Passed |
| | c2244db | 0% | 2,163 | 109 / 144 | 115 | 40 / 80 | 79 | 88 | Passed |
| | 658def15† | 0% | 2,039 | 94 / 137 | 100 | 20 / 60 | 71 | 80 | Passed |

**Every target is missed, audio's too.** They were 210 / 320 with 200 for audio in `real-storm`, 140 / 260 with 135 in `real-kill`, and a p99 of 150 in `silent-storm` and 90 in `crash-storm`.
By the medians, the p99 is 0.69, 0.65, 0.85 and 0.78 of the release's. The first two gains are far larger than the spread of the runs. In the light scenarios the builds' ranges meet, so those two are not proven.
Packets for each CPU-second are 0.95, 0.94, 0.91 and 0.92 of the release's, so **a packet costs more than it did.**

The order was against the release. It always had a new machine's first run, which is known to be the worst, and those runs also lost the most time to the host.

Speech lost in the other HD scenarios was last noted on aa9f76aa. Its median was about 80 in `real-galleries`, 0 in `real-upgrade` and in the drain of `real-all-hands`, and about 110 in that scenario's freeze.

## Many faults, on a starved machine

Commit 658def15† played `scenarios/bench/recovery-real.yaml` three times on 32 cores. There was no time for the release's turns. **The host starved the machine, and all three runs were void and broke promises.** They were not repeated,
so there is still no valid figure over 20 faults of each kind with HD media.

| Stolen; withheld | The generator's lag, p99 | Pauses | Isolations | Kills | What broke |
| --- | --- | --- | --- | --- | --- |
| 29%; 2,312 | 8,143 | 271 / 76,546 | 76,546 / 76,660 | 76,546 / 76,660 | 4,013 `request_unanswered`, 1,941 `call_dropped`, 94 `bystander_hit`, 10 `slow_recovery`, 1 `wrong_media` |
| 33%; 1,538 | 18,219 | 2,851 / 41,419 | 51,511 / 64,225 | 52,429 / 64,618 | 38,900 `wrong_media`, 12,786 `bystander_hit`, 1,609 `unexplained_gap`, 337 `call_dropped`, 116 `slow_first_picture`, 21 `slow_recovery`, 1 `needless_move` |
| 19%; 965 | 1,602 | 1,184 / 8,815 | 1,114 / 9,568 | 231 / 1,274 | 8,722 `bystander_hit`, 289 `wrong_media`, 15 `slow_first_picture`, 9 `slow_recovery`, 4 `refused_with_quorum` |

**The first run may show more than starvation.** Changes went unanswered from the first isolation, at 38 s, until the end 74 s later, and 1,941 of 1,992 calls were dropped, though the machine was only 24% busy over the run.
Its logs were not kept, so we do not know whether the servers or the generator were stuck. The five examples of `wrong_media` that we saw were late audio that was no longer due. The rest were not examined.

## Browsers on an idle worker

At 720p, with publisher and viewer each 80 ms away on 4 Mbit/s, and the worker to themselves:

| Fault | Trials | Chromium video | Chromium audio | Firefox video | Firefox audio |
| --- | --- | --- | --- | --- | --- |
| None | 27 | 53 / 84 / 85 | 32 / 46 / 47 | 39 / 42 / 42 | 66 / 80 / 83 |
| Kill | 27 | 134 / 203 / 218 | 34 / 90 / 120 | 78 / 240 / 252 | 123 / 133 / 133 |
| Kill, as a call's first fault | 9 | 167 / 218 / 218 | 69 / 90 / 90 | 145 / 252 / 252 | 105 / 131 / 131 |
| Pause | 27 | 164 / 220 / 251 | 71 / 100 / 120 | 154 / 260 / 261 | 179 / 207 / 228 |
| Drain | 27 | 53 / 84 / 85 | 32 / 47 / 49 | 38 / 40 / 41 | 66 / 85 / 88 |

This is `make -C sdk/js measure ONLY="720p to"`, six calls at a time on the same machine. Chromium publishes. Faults come 4 s apart, and **a crash leaves the jitter buffer deeper for longer than that,** so a call's first fault shows more.
