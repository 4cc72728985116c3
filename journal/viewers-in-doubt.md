# Viewers in doubt, and where a crash's milliseconds go

## The problem

On lossy links nearly every camera has a viewer who may lack a packet, so [nearly every track took a keyframe](fetching.md). `real-storm` had gaps of 300 ms at the median and 445 at p99, against targets of 210 and 320.
No design had been compared at full size. **The targets are still missed, and the designs below moved the p99 by little more than the noise.**

## The designs

Commit be062862† builds all five. Cells are the gap's p50 / p99 in ms, and every sound run is listed. A tenth is 200 people on four cores, with four pauses a run. Full size is `real-storm`, cut to 18 s, on 32 cores.

| For a camera with a viewer in doubt | A model of the pacer | A tenth | Full size | Its audio p99 | Its freezes |
| --- | --- | --- | --- | --- | --- |
| Each viewer's own keyframe | 279 / 423 | 252 / 441 | 301 / 437; 295 / 415 | 223; 232 | 5,339; 5,630 |
| **The first whole keyframe, up to her own layer's** | 279 / 383 | 247 / 383; 251 / 375 | 291 / 411 | 239 | 5,353 |
| The smallest layer's keyframe, for everybody and for a second | | 246 / 380 | 281 / 413; 301 / 406 | 214; 210 | 5,395; 5,712 |
| Fetch every layer, and take the first whole keyframe too | 229 / 475 | 246 / 854 | 285 / 1,028 | 248 | 3,875 |
| The same, but not the top layer | 233 / 373 | 234 / 382, and up to 250 / 406 | 287 / 419; 286 / 440; 284 / 458; **498 / 1,020; 838 / 1,327** | 249; 242; 273; 332; 516 | 3,343; 2,880; 2,831; 6,502; 9,110 |

**The model and the small runs chose the last row, and they were wrong.** It was on main from e410926d† until 9907c935†. At full size the fetched frames queue in the successors, which delays sound and the keyframes behind them.
Its two bad runs had 2 and 8% of their CPU stolen, and the second was void. Both hit bystanders. No other row met stolen time, so it is not proven that the others would have held. Commit 4f60c12b† left out the frames that viewers already had, which did not help enough.
The smallest layer's keyframe is as quick as the chosen row, but the median person then has 180p for 1.4 s, against none.

Ten more full-size runs were void, on a host that stole 24 to 32%. Two small runs of the last row had verdicts of over 115 ms, and gaps of 286 / 433 and 306 / 439.
The model says that publishers who key one layer at a time, as Chromium does, take 45 ms off the chosen row's median and 50 off its p99. The simulator still keys all layers, as Firefox does.

## Against the release

These took turns, with the last row's design. The chosen design has only the one full-size run above.

| p50 / p99 / audio p99 | c2244db | Now |
| --- | --- | --- |
| `real-storm` | 496 / 10,224 / 411 (failed); 457 / 600 / 429; 480 / 10,355 / 406 (failed) | 286 / 440 / 242; 284 / 458 / 273; 838 / 1,327 / 516 (void) |
| `real-kill` | Not run | 219 / 341 / 179; 214 / 341 / 196. With the smallest keyframe, 234 / 349 / 162 |
| `crash-storm` | Not run | 156 / 201 / 139; 165 / 334 / 155 (failed, 7% stolen). With no fetch, 118 / 228 / 181 |
| `silent-storm` | Not run | 185 / 272 / 215 (failed, 2% stolen) |

Both of those last failures were changes that were refused with a quorum, and `silent-storm` also hit six bystanders. They were not traced.

## Where the milliseconds go

This is the median tile of `real-storm`, in the chosen design's run.

| Step | ms | Floor |
| --- | --- | --- |
| From its last whole frame to the fault | 22 | 17, half a frame |
| The verdict | 83 | 70, by our own rule |
| From the claim until the room runs | 11 | About 4 |
| Making a partition's first flight | 9 | About 1 |
| The rest of that turn, and sending | 3 | |
| To the publisher and back | 82 | 82 |
| The camera's next frame | 17 | 17 |
| The publisher's pacer, whose first burst holds 29 KB of the three keyframes' 40, and both sides' polling | 41 | The browser's |
| In all | 268 | |

A person has three tiles, which makes 291. At p99 there are 120 ms more. In the traces that was a keyframe just before the fault, whose backlog had already stalled the tile, or one lost packet, at 90 ms.
So the servers own about 30 ms above their floor. Reaching 210 takes no keyframe, and successors that can send the missed frames at once.

The first flight took 10 ms on 32 cores and 1 ms on four. Each person took a write lock that all loops read. Without that lock (68355761) it took 4 to 9 ms, and in `crash-storm` 5 in place of 15. Clients heard 0 to 4 ms sooner.
We did not shorten the verdict: `wrong-suspicion` silences a worker for 55 ms, which leaves no slack at 60.

## What the traces also found

Some tiles stalled a second time, for 270 ms, and a few for 800. With these four changes the second stalls were gone from a small run. They were not timed apart.

- A layer that was still sending its backlog was asked again for a keyframe, and for 72 old packets, which went ahead of every layer. It is now left alone.
- The simulated pacer sent its queue to the dead worker after the nomination. A browser's pacer lies above ICE, and [turns within 20 ms](standbys.md#what-it-gains).
- The simulator numbers packets before its pacer, where a browser does so after it. So one layer's keyframe could look like a replay beside another's. A network that reorders does the same, so the worker now takes a keyframe that is no older than the first packet.
- The same test no longer refuses video that is being fetched.

The last three are mostly errors of the simulator, and no gain for browsers.

## Real browsers on a loaded worker

`make bench-browsers` now makes new 720p calls for each fault. One short run of it is in [browsers.md](../docs/browsers.md#gaps). Most calls were not placed on the victim, so there are few trials.
In four of its six Firefox viewers at the kills, no picture had been decoded even before the fault. Three shared each Firefox process. They were [hidden tabs](bugs/811-hidden-firefox-viewers.md), and are left out.

## The design that was kept, in turns with the release

Commit e93f40f5† and c2244db played the whole scenarios on 32 cores, under the same simulator. Each cell is the gap's p50, its p99 and audio's p99, in milliseconds.
The simulated publishers' pacer follows a nomination, as Chromium's does, which can help only a build with standbys.

| Scenario | Build | Run 1 | Run 2 | Run 3 | Thousands of packets per CPU-second |
| --- | --- | --- | --- | --- | --- |
| `real-storm` | c2244db | 465 / 774 / 416 | 444 / 590 / 404 | 465 / 10,322 / 404 | 92, 97, 102 |
| | e93f40f5† | 289 / 408 / 224 | 270 / 394 / 211 | 260 / 383 / 208 | 93, 97, 92 |
| `real-kill` | c2244db | 415 / 10,322 / 360 | 408 / 10,289 / 344 | 414 / 10,224 / 346 | 98, 97, 100 |
| | e93f40f5† | 217 / 318 / 152 | 227 / 344 / 162 | 226 / 356 / 152 | 95, 91, 97 |
| `silent-storm` | c2244db | 169 / 216 / 178 | 181 / 280 / 212 | 167 / 212 / 190 | 84, 82, 84 |
| | e93f40f5† | 180 / 224 / 173 | 176 / 226 / 204 | 190 / 275 / 174 | 78, 75, 77 |

All nine runs of e93f40f5† passed. c2244db failed its six HD runs, and its second `silent-storm`, in which 3% of the CPU was stolen.

**With no network delay, standbys gain nothing.** `silent-storm` is about 10 ms slower at the median than the release, and its workers use 9% more CPU. [A later entry](crash-milliseconds.md) has the causes.

On too few cores, `crash-storm` also reported refusals with a quorum. Those that we read were joins that were refused as `FULL` because the workers were overloaded. The two failures above may have been the same.
