# The browser SDK

The problem: a stock browser must follow a room from worker to worker with no handshake, obey the epoch
gate, and lose as little time as it can. A page controls far less than the Go client does. It sees
frames and not packets, cannot send a STUN check, and cannot choose its SSRCs. Figures are from
Chromium 156 and Firefox ESR 153 on loopback, on a busy 32-core machine.

## Chromium's wait before its first check

After an ICE restart Chromium sat idle for up to 250 ms. Our reading was that its check loop runs every
250 ms once a path is good, and every 48 ms while some candidate pair has had fewer than three checks.
So we looked for a pair that stays unchecked for ever: a candidate with a ufrag for which Chromium has
no password, and a priority too high to be pruned.

| Ten kills each | Kill to the new worker's first PLI, which follows the first check |
| --- | --- |
| Idle candidate on port 9 | 49 to 271 ms, median 135 |
| Idle candidate on port 1024 | 30 to 86 ms, median 57 |

The first row was meant to be the cure, and is in effect the baseline. `addIceCandidate` resolved, but
no pair appeared: Chromium silently drops the low port. With a high one the statistics show a pair that
is `waiting`, with no request sent. Firefox refuses the candidate, as the standard says, and does not
need it. If Chromium follows suit, we lose the gain and nothing else.

## Where the gate lives

Frames can be seen only in a web worker, and control arrives on the page. A mark in each place, kept in
step by messages, leaves a moment in which they disagree. So the worker alone holds the mark, and the
page asks it about every control message. That costs one message each way, and the answers' order is
the order of delivery.

The Go client ends a drain's hold when the transport-wide sequence has no hole. A page cannot see those
numbers. Always holding for 60 ms would outlast the audio buffer. But the new epoch's packets take the
old path until the ICE restart, and the restart waits for the gate, so only ordinary reordering is
left. Frames are held for 20 ms. The gaps are in `docs/browsers.md`.

## Fetching a keyframe back does not work

A browser ignores a PLI within 300 ms of its last keyframe. The plan was for a successor to NACK the
last 320 ms and get that keyframe again. We killed the worker 70 to 210 ms after a PLI, ten times for
each publisher, and watched the datagrams.

| Publisher | Keyframe came back | Video gap |
| --- | --- | --- |
| Chromium | Once, and the picture jumped back for one frame | 118 to 323 ms |
| Firefox | Never | 134 to 317 ms |

Otherwise the NACK was repeated about ten times with no answer, and video waited for the first PLI
after the throttle. The likely cause is that libwebrtc forgets a packet once transport feedback has
acknowledged it. With that feedback switched off, the packets did come back, though the starved sender
made that run useless for timing. What does help is to repeat the PLI often: it then went out 70 to
140 ms apart, and the worker now repeats it with every frame.

## A drain that cost keyframes

One drain passed the test, but twenty showed a keyframe or two, always in the first, with no PLI. Both
causes needed a simulcast layer that had been stopped for want of viewers, which the test did not have
and now does.

1. The successor let every layer linger, so it demanded the stopped one again. Fixing only this made it
   worse: 29 keyframes in 20 drains.
2. Our answer listed every layer as running, and Chromium restarts a layer that the answer does not mark
   with `~`. The successor's demand then stopped it again. With both fixed there were none in 20.

Firefox lost 13 audio packets in 66 drains, and Chromium none. We guessed that a packet was still in the
relay when Firefox closed its old socket. [drain.md](drain.md) has the cure, after which it lost none in 25.

## Lip sync

| Option | Outcome |
| --- | --- |
| One `msid` for a talker's audio slot and video slot | Not tried. As we read libwebrtc, the group is fixed when the SSRC is first seen, and audio slots change hands with the conversation. |
| Move the talker's video to the slot that is paired with its audio | Not tried: a keyframe and a log write for each change of talker. |
| `estimatedPlayoutTimestamp` | The difference was never a number in either browser. |
| Nothing | Within 45 ms on a clean link. At 150 ms and 3% loss, sound settled 150 to 185 ms **behind** the picture. |
| Even out the buffers with `jitterBufferTarget` | Chosen. On the same link, within 40 ms after about 8 s. |

We had expected retransmissions to make video the late one. It was audio. The first controller also
had a ratchet, which its unit test found: a buffer that had been held back could become the one that
set the pace, and keep the other at 400 ms.

## Smaller decisions

- **A new transceiver for each publication.** Reusing one would resume an SSRC that no longer carries
  its MID, at an unknown rollover count. A rebuilt connection must give each track its old MID, and a
  page cannot set one, so idle transceivers use up the numbers in between.
- **A throwaway offer before the join.** Firefox names the RID extensions only where it sends
  simulcast. The real connection is then made once the route has brought the TURN servers.
- **Elements follow frames, not acknowledgements.** During a store outage a slot cannot be repointed,
  and would have shown one person under another's name.
- **Talkers.** The worker announced every seat. Seats go to anything audible, so with real microphones
  a small room would have had every tile lit. It now announces those at the level of speech.

## What the tests taught

- Eight kills under 3 s apart gave an 11 s gap. The placer had rightly quarantined a room whose owners
  kept dying. The tests and the page's panel now keep unrelated faults 3.6 s apart.
- Firefox made no candidate pair at all toward a loopback worker. The documented preference was not
  enough: a page without permission to capture gets only the default route's address.
- Firefox runs no `AudioContext` on a machine with no sound card, so there the tests use its fake microphone.
- With the store paused for 150 s, an audio slot rolled in both browsers, and no stream had a gap over
  130 ms. With the worker lost too for 38 s, both had built new connections and were playing within 2 s
  of the store's return. Each was one run.

## Gaps with a 300 ms verdict

Medians and ranges in ms, on a worker with 1,974 simulated people, at commit 4b8efb3. Three pauses in one run were late for Firefox's video,
probably because a successor paused the tile of a viewer whose link seemed thin, which commit 7d74841 cured.

| Fault | Trials | Chromium video | Chromium audio | Firefox video | Firefox audio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Kill | 29 | 154 (84–228) | 179 (55–250) | 150 (115–219) | 124 (65–159) | 500 |
| Pause | 30 | 449 (385–503) | 469 (310–520) | 466 (382–**1,517**) | 383 (341–415) | 850 |
| Pause, from commit 7d74841 on | 29 | 434 (384–501) | 450 (341–500) | 433 (382–516) | 367 (340–419) | 850 |
| Drain | 29 | 84 (50–84) | 23 (21–50) | 51 (35–68) | 44 (30–53) | 100 |
| Kill, with up to 3,687 people | 14 | 217 (118–267) | 209 (68–261) | 200 (115–383) | 155 (89–189) | |

With the worker to themselves (`make -C sdk/js measure`; in the last two rows Chromium publishes to both):

| Fault | Trials | Chromium video | Chromium audio | Firefox video | Firefox audio |
| --- | --- | --- | --- | --- | --- |
| None | 20 | 52 (51–70) | 25 (21–30) | 51 (37–52) | 53 (34–60) |
| Kill | 17 | 100 (78–167) | 120 (50–160) | 100 (83–146) | 84 (53–156) |
| Kill, just after a keyframe | 13 | 102 (69–149) | 110 (30–165) | 101 (82–184) | 92 (72–138) |
| Kill, 80 ms away | 17 | 236 (201–317) | 240 (191–267) | 250 (214–301) | 158 (136–206) |
| Pause | 30 | 386 (350–438) | 410 (290–450) | 383 (350–433) | 323 (302–336) |
| Pause, on a downlink of 220 kbit/s | 14 | 456 (350–604) | 420 (90–530) | 467 (418–599) | 377 (334–474) |
| Drain | 25 | 51 (51–67) | 24 (22–35) | 51 (36–68) | 52 (42–56) |
| Drain just after a lost video packet, 80 ms away | 10 | 135 (73–301) | 33 (22–47) | 134 (94–265) | 42 (33–51) |
| The same, with the viewer's next 150 ms of uplink lost | 10 | 117 (84–139) | 30 (25–39) | 454 (101–470) | 51 (33–105) |

Twenty ICE restarts each:

| | Offer and answer | From then until the first check |
| --- | --- | --- |
| Chromium, without that candidate | 24 (15–34) | 106 (11–233) |
| Chromium | 22 (16–32) | 41 (0–68) |
| Firefox | 35 (23–93) | 3 (0–10) |

Lip sync:

| Downlink, sampled each second for 20 s | Chromium | Firefox |
| --- | --- | --- |
| Clean | Within 43 ms | Within 41 ms |
| From clean to 150 ms and 3% loss | Sound up to 136 ms late; within 25 ms from the sixth second | Sound up to 137 ms late; within 39 ms from the eighth second |
