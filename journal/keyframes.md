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

## After a crash

A successor's cache is empty, and the keyframe that set off the throttle went to the dead worker. Three cures
were built. The last and smallest is the one that stayed. With standbys, the second was [built again in another form](fetching.md).

### Backfill: fetch that keyframe by NACK

If a request went unanswered for a round trip and a frame, the successor asked the publisher for the 320 ms
before the first packet that it got. For Go publishers that worked: over three runs of ten kills, each of 2,300
to 2,400 people, the gap's p99 was 292, 228 and 268 ms with it, and 369 every time without.

Browsers defeated it. With a kill 70 to 210 ms after a keyframe request, Chromium sent the keyframe again in
one trial of ten and Firefox in none. With transport feedback switched off the packets did come, so libwebrtc
seems to forget what feedback has acknowledged. The simulator's clients had been flattering us.

### No keyframe: carry on from each viewer's last frame

Commit a15a75a builds it, and the next removes it. Each VP8 packet named its layer, its counters and its place
in the publisher's stream in two more CSRCs, which a page can read. A viewer reported those of its last
frames on resuming. The successor asked for what followed as soon as the publisher's first ICE check came,
and continued the picture ids and TL0PICIDX. The jump in sequence numbers stayed, and with it P4.

We had guessed that browsers could not do it, since they forget their history. That was wrong: they forget
only what was acknowledged, and nobody acknowledged what went to a dead worker. Nor does the jump matter.
libwebrtc's `rtp_vp8_ref_finder` links frames by picture id and TL0PICIDX alone, and its `nack_requester`
answers a jump of over 1,000 with one keyframe request, which the successor can ignore. Each browser
went through 17 kills without decoding a keyframe. It was built for VP8 only: H.264 has no picture ids to continue.

### A forced keyframe: the page is not throttled

The 300 ms are in the code that reads RTCP (`encoder_rtcp_feedback`). Ten tries from the page, 120 ms apart, gave
this many keyframes:

| | `setParameters` with `keyFrame` | Layers off and on | `generateKeyFrame` in a transform | `replaceTrack`, or a new bitrate |
| --- | --- | --- | --- | --- |
| Chromium | 10, in 1 ms each | 10, in 17 ms each | 0 | 0 |
| Firefox | 0 | 10, in 1 ms each | 11 | 0 |

So the SDK forces one when its media first goes to the successor, by the first way where the browser reads that option
and by the second otherwise. The successor's own request comes at the same moment and usually yields the same keyframe.
The Go client calls `OnLive` again, and the simulator's publishers of both kinds now do what the real ones were seen to do.
Backfill, the request repeated every 30 ms and the simulator's imitation of a forgetful history all went.

### The comparison

The video gap in real browsers, in ms: median and range of 12 to 17 kills, for a Chromium viewer and then a Firefox
one, each watching the other. "Away" delays media and signalling toward the browsers by 80 ms.

| | Backfill | No keyframe | Forced keyframe |
| --- | --- | --- | --- |
| Kill | 101 (67–135), 100 (66–134) | 101 (68–151), 83 (65–117) | 100 (78–167), 100 (83–146) |
| Just after a keyframe | 151 (84–283), 200 (100–234) | 116 (82–134), 83 (65–101) | 102 (69–149), 101 (82–184) |
| Away | 250 (197–302), 266 (197–301) | 216 (185–266), 231 (183–284) | 236 (201–317), 250 (214–301) |
| Away, just after a keyframe | 250 (220–284), 267 (231–300) | 210 (198–268), 234 (197–248) | 249 (201–288), 267 (233–301) |

Go clients with `light` media, where one successor takes 3,100 people at a pause and 3,700 at a kill. It is one run
of six faults of each kind, at commits 94cab20, a15a75a and 4b8efb3. Keyframes include those for layer switches.

| | Backfill | No keyframe | Forced keyframe |
| --- | --- | --- | --- |
| Pause, gap p50 / p99 | 414 / 509 | 437 / **582** | 406 / 466 |
| Kill, gap p50 / p99 | 127 / 188 | 150 / **258** | 132 / 186 |
| Kill, audio gap p99 | 136 | 198 | 150 |
| Keyframes at the pauses, and at the kills | 8,203, 8,812 | 5,140, 5,753 | 8,314, 9,661 |

Earlier runs on a busier machine also put no keyframe last for pauses: a p99 of 1,026 ms against 756 for the forced
keyframe, and with `hd` 936 against 766. For kills they favoured it: 257 against 300, and with `hd` 288 against
470, where backfill had 197. That 470 is a keyframe's worth of throttle, whose cause was not traced. It did not recur in ten `hd`
kills on a later build, which had a p99 of 130.

No keyframe wins by about a frame in a quiet room, as it waits for no capture and no encoder. It was dropped all the same:

- **It loses under load, and most at a pause, which is the headline.** It spares the keyframes but sends every missed frame
  to every viewer, a dozen after a pause, and has each client's report to handle, all in the successor's busiest moment.
- **It cannot keep P5.** Old packets that arrive after the report carry the picture ids that the successor is about
  to use, and an isolated owner goes on sending them. The audit's kills and pauses on loopback did not show this. But with media
  80 ms slower than signalling, 17 of 34 browser gaps were 485 to 651 ms long, and every kill took a keyframe.
- **It replaces nothing.** Any failure of it ends in a keyframe, later than if it had not been tried. And it costs 8 bytes
  on every video packet.

### The forced keyframe can be lost

Without backfill, nobody asked for the first packets that a successor should get, as no earlier one shows the hole. We left
that as a matter for lossy links. But with `hd`, three kills in ten had a room or two at 401 to 466 ms, and the rest about 140.
Those kills came with drops at the worker's sockets: 46 cameras on a loop make some 3,000 packets of keyframes at once, and the buffer holds about 3,600 of any kind.

| Option | |
| --- | --- |
| A larger buffer | Not built. Linux caps it, and it does nothing for a lossy link |
| Spread a takeover over all loops | Not built. Every loop would then poll for good, and it too leaves the lossy link |
| Have the client force another keyframe | Not built. It needs a new message, and adds a keyframe on every layer to the storm |
| **Ask for the packets before the first, once, when frames flow and a request has gone unanswered** | Chosen |

It is backfill again, a third of the size and for another purpose: these packets were never acknowledged, so by the finding
above a browser should still have them. That was not tried in one. In 15 `hd` kills with 6,500 drops, the longest gap was 214 ms.
As first written it also took packets from before the crash, which the [audit's](audit.md#the-last-check) reading showed to be wrong. Those are now dropped,
and nothing is fetched after a mute. In turns, three runs each of ten `hd` kills and ten pauses, the worst fault's p99 went
from 472, 470 and 393 ms (commit 50811c5) to 171, 180 and 233 (35c7e53) for kills, and from 770, 735 and 735 to 501, 488 and 485 for pauses.

### From the first check to the first frame

| Wait | ms | Whose |
| --- | --- | --- |
| The publisher's own check is read and answered | Up to 3, and a round trip | The round trip goes if the client forces its keyframe on hearing of the successor |
| Its camera's next frame | Up to 33 | Nobody's. The last of three tiles waits 25 on average |
| The keyframe is read and sent | Up to 3, and 3 more on another loop | The loop's polling |
| Its turn among the room's viewers | About 3 µs for each packet ahead of it | The kernel's |

These are from the code's constants, and were not measured apart. They leave the worker some 6 ms to gain, so a loop now polls every 0.5 ms just after a takeover.
One real wait was found by reading: a viewer with an estimate took only a live keyframe, so one who came back 50 ms after the publisher waited out the 300 ms
throttle. For a second after a takeover it now takes one of up to 200 ms (`TestAViewerOnAThinLinkStartsAtTheKeyframeThatItJustMissed`: 0 frames of 4 before).

## What real browsers showed

- **A loss before a drain could freeze a tile for 3 s.** A frame takes its epoch from its first packet. If a later one is
  lost and the new owner repairs it, the gate bars the frame, and the SDK asks for a keyframe. It asked once, and with that request
  lost Firefox froze for 3,139 ms. It now asks every 200 ms, and the worst of 30 trials is 499. Letting the frame through
  would save the keyframe, and would hand over an old epoch's media after a new one's.
- **A viewer on a thin link lost its picture for 1.7 s at every crash.** In one run on a loaded worker, Firefox's gaps
  at pauses went from about 450 ms to between 650 and 1,517 and stayed there, with one keyframe each and the sound on time. The run left no trace
  of why, and two more did not repeat it. A downlink of 220 kbit/s gave the same signs at every pause, with gaps of 1,418 to 1,980 ms.
  The successor priced the layer at its declared rate, paused the tile, and waited for a second's measurement. It now
  halves that price until then, and the gaps are 249 to 604 ms. That the loaded run had the same cause is a guess.
- **A test's delay must include signalling.** With only media delayed, news of a crash overtakes the dead worker's last packets.
  That made no keyframe look broken, when it was only fragile.
- **Chromium's first ICE check** came a median of 106 ms after the answer was set (11 to 233, in 20 restarts). With the SDK's uncheckable
  candidate it is 41 (0 to 68). Gathering candidates in advance with `iceCandidatePoolSize` gave 33 (12 to 62), which is no clear gain. What is left
  is a 48 ms timer that a page cannot shorten, and about 22 ms of offer and answer.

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
