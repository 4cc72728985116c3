# Keyframes, and the publisher's throttle

## The problem

Video can start only on a keyframe, and a browser ignores a request for one within 300 ms of its last.
A kill is to cost 250 ms in all, and a bystander may never wait 200. So whoever needs a picture just
after a keyframe has gone by would miss the target by doing the obvious thing, which is to ask. That is
common: layer switches make keyframes all the time, and after a crash a room's people come back one by one.

## The cache

A layer keeps its last keyframe and what followed it, and a slot with no picture starts from there if
that is under 400 ms old. With 250 people in 10 rooms, each swapping a tile every 10 s, and no fault
(one run of 12 s each):

| | Longest gap, p50 | p99 | Keyframes a second |
| --- | --- | --- | --- |
| With the cache | 46 ms | 69 ms | 78 |
| Without | 54 ms | 279 ms | 81 |

It saves few keyframes. What it removes is the tail, which without it is over the bystanders' limit.

## Backfill

A successor's cache is empty, and the keyframe that set off the throttle went to the dead worker. But
the publisher still has those packets. If a request goes unanswered for a round trip and a frame, the
successor asks by NACK for the 320 ms before the first packet that it got.

Kills of a worker with 2,300 to 2,400 people and `light` media, ten in a run, the two builds taking turns
on a quiet machine:

| | Gap p50, ms | Gap p99, ms | Worst fault's p99 |
| --- | --- | --- | --- |
| With backfill | 179, 168, 176 | 292, 228, 268 | 317 |
| Without | 201, 164, 176 | 369, 369, 369 | 401 |

Without it the p99 is the same in every run: 11 frames, which is the throttle plus a request and a frame.

**Browsers defeat it.** With a kill 70 to 210 ms after a keyframe request, Chromium sent the keyframe again in
one trial of ten and Firefox in none; video came back at the first request after the throttle, with
gaps of 118 to 323 ms. With transport feedback switched off the packets did come, so libwebrtc seems to
forget what feedback has acknowledged. The simulator's clients had been flattering us, and
`client: browser` now forgets those packets too. Its kill p99 is 368 to 397 ms, against a target of 500;
most of that is the wait of up to 265 ms before its first ICE check.

Backfill stays, since it is a few lines and takes about 100 ms off the tail for native publishers. For
browsers, a successor repeats its request every 30 ms in its first second, so as to catch the end of the throttle.

Recovery with no keyframe at all, where each viewer names its last frame and the successor fetches the
rest, was not built. It needs the same history that browsers have just been shown not to keep.

## What else repeated faults showed

- **Takeovers got slower with each one.** Over 30 kills of 840 people, the median time until a client was
  told rose from 23 ms to 100 ms or more. Each new owner restarted the wait for a room's snapshot, so a room that
  moved often had none, and each successor replayed a longer log. Snapshots now keep a phase of the shard's
  clock. A run of 15 kills after that showed no trend, on a machine too busy to give a level. A scenario
  with one fault, seconds after the rooms open, shows none of this and flatters every takeover.
- **A late generator looked like a congested link.** Simulated clients stamped their transport feedback when
  they read a packet. They now use the time that it reached the socket.
- **A shared virtual machine cannot measure this.** The same kills gave a p99 of 592 and 2,900 ms there, in runs
  that the simulator rightly called void.
