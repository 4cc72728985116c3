# Simulated clients that send like browsers

## The problem

A `paced` publisher made keyframes of 8 mean frames, and paced each layer apart at 2.5 times its rate. So a keyframe took 107 ms to leave, and the median person had a gap of 150 ms with no fault.
It followed a crash like the Go client, which sends media behind its first ICE check. None of that had been compared with a browser, and servers were about to be tuned against it.

## The recordings

`sdk/js/test/recording.measure.ts` has Chromium 156 or Firefox 153 publish 720p simulcast through the SDK, 80 ms from a real worker. It notes each frame as it leaves the encoder, and each packet as it
leaves the browser. One viewer asks for 12 keyframes, and then come six crashes and three drains. The films are a filmed bird that fills the picture (*moving*), and the same bird before
two still photographs with sensor noise, blurred (*soft*) or not (*sharp*). The machine was busy with other work. These are means for the top layer, whose mean frame is 6.2 KB:

| | Keyframe, KB | With the next four frames, KB | Longest wait in the pacer, ms | Longest gap, ms |
| --- | --- | --- | --- | --- |
| Chromium: moving, soft, sharp | 11, 17, 21 | 37, 82, 106 | 10, 80, 104 | 53, 94, 102 |
| Firefox: moving, soft, sharp | 8, 14, 19 | 34, 68, 88 | 4, 34, 83 | 99, 98, 85 |
| The old model, by arithmetic | 50 | 75 | 107 | 140 |
| The new model | 23 | 104 | 112 | 108 |

- **We expected large keyframes, and they are small.** The encoder sends a rough picture, and sharpens it in the next four frames, which are each larger than the keyframe. Then it makes up for the excess, so the bitrate holds. The old model ran 23% over its bitrate at one keyframe a second.
- **One pacer serves all layers,** in bursts about 44 ms apart, at 1.1 times an estimate of 4 to 5 Mbit/s. An ordinary frame leaves within 1 ms.
- **After the notice of a handoff,** media turns to the new worker in 150 ms in Chromium and 141 in Firefox, and after a crash the keyframe follows at 187 and 214. The Go client needs almost none of that. The new `sdk` client takes 145 and 191, and is the default for `paced` groups. Neither browser made a keyframe for a drain.
- **Behind an uplink that fell** to 1 Mbit/s, Chromium's estimate followed in about a second, and it stopped the top layer. It rose again by 8% a second. Its viewer froze for 1.0 and then 1.9 s. Simulated viewers have gaps of 3 to 4 s there, so the model is harsher, perhaps because its retransmissions skip the pacer.
- **A shared tab of dense text** sent one frame a second. A new page was 265 to 427 KB and took 0.7 to 1.8 s to leave. The uplink and the screen were each recorded once, in Chromium only, and no test holds their recordings. In one small simulated run with screens, a pause gave a gap of 2.7 s, which breaks the promise of 2 s. A real screen's keyframe too had left only about 2.6 s after a kill.

The model follows the hardest of the six recordings. A test allows it to be 15% easier, or 50% harder, in each figure. We made the recordings twice. The second set failed that test in two figures, so the
pacer's burst went from 40 to 44 ms, and the wait for a forced keyframe from 20 to 30.

Most cameras have since been changed to [key one layer at a time](crash-milliseconds.md#what-chromium-does).

## What failed, and what is left out

- Firefox slowed a captured `<video>` to one frame a second after about 7 s. We blamed the film's loop, but a longer film did the same. Decoding it with WebCodecs onto a canvas works.
- **Real encoders can do much worse.** In two early recordings of the sharp film, from a `<video>` element, Chromium followed about a quarter of its keyframes with three frames of 60 to 115 KB, and then dropped up to a second of frames.
  Its viewer counted a freeze each time, with no fault. It did not recur through the canvas, and is not modelled. A server that asks for fewer keyframes gains more in real life than here.
- Temporal layers and uneven capture are not modelled. The bitrate of the top layer stays at 1,700 kbit/s, above the SDK's 1,500.

## The same servers under both models

Every run has the servers of c2244db, on an otherwise idle 32-core virtual machine, with the two simulators in turns. Cells are the gap's p50 / p99 in ms and, in brackets, the exit status. 3 is a void run.

| Scenario | Old simulator | New simulator |
| --- | --- | --- |
| `real-storm`, at 07e9ce34, which had too few loops | 504 / 10,519 (3); 404 / 10,387 (1); 514 / 10,551 (1) | 511 / 10,420 (3); 468 / 627 (3); 470 / 575 (0) |
| `real-storm`, at de686337 | 406 / 10,420 (1); 2,097 / 17,367 (3); 384 / 10,256 (1) | 476 / 592 (1); 561 / 10,486 (1); 469 / 573 (0) |
| `real-storm`, at 6d8aa532 | 471 / 10,551 (1); 375 / 10,322 (1); 346 / 555 (1) | 475 / 580 (0); 484 / 582 (0); 479 / 586 (0) |
| The same with `uplink: 10Mbit` | | 484 / 596 (1); 478 / 598 (1); 485 / 592 (0) |
| `real-kill`, at de686337 like those below | 2,711 / 10,878 (3); 339 / 10,256 (1); 360 / 10,452 (1) | 454 / 10,256 (3); 806 / 1,392 (3); 421 / 548 (1) |
| `real-upgrade` | 157 / 217 (1); 155 / 184 (1); 154 / 177 (1) | 130 / 146 (0); 128 / 140 (0); 260 / 692 (3) |
| `real-all-hands`: the drain | 157 / 173 (1); 150 / 162 (1); 152 / 165 (1) | 126 / 174 (0); 129 / 141 (0); 126 / 158 (0) |
| `real-all-hands`: the pause | 340 / 365; 384 / 399; 357 / 388 | 489 / 542; 482 / 530; 486 / 532 |

| `real-storm`, the last three turns | Old simulator | New simulator |
| --- | --- | --- |
| Audio gap p99 | 249, 236, 219 | 406, 404, 404 |
| Join p99 | 600, 588, 596 | 705, 702, 707 |
| Paused tile-seconds | 8,166, 5,777, 2,365 | 0, 0, 0; with the uplink 2,373, 2,381, 0 |
| Thousands of packets for each CPU-second of the servers | 80, 78, 87 | 94, 105, 95; with the uplink 93, 95, 98 |
| Freeze p99; speech lost p50; bitrate back p99 | | 509, 537, 535; 294, 295, 301; 717, 600, 602 |

**Crashes and joins are harder, and steady load is easier.** A crash costs about 100 ms more of video and 170 more of sound, because a browser waits for its check. But a keyframe stops viewers for 25 ms less, which is why
`real-upgrade` passes, and `real-all-hands` passes since first pictures have their own limit. Workers also spend about a sixth less on each packet. Frames now arrive whole, so a worker sends each in fewer system calls,
and the generator leaves it more of the machine. We did not separate those two causes at full size.

So the loops that pause tiles are now nearer their edge than beyond it: 5 of the 9 runs of `real-storm` at the last two commits paused nothing. **The fault in the servers is still there, and three passes of `real-storm` no longer show that it is gone.**
A fix needs a heavier scenario as well, and any gain in cost must be timed against c2244db under this simulator.
