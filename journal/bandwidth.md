# Fitting video to a downlink

## The problem

A subscriber whose link is slower than its tiles loses audio and video alike, and its NACKs add to the
load. The worker has to find the link's rate from transport-wide feedback, for 2,000 subscribers, most
of whom have no problem and must not be slowed by the search. The target was a fall from 5 to 1 Mbit/s
behind a 200 ms queue: audio unbroken, video settled in 2 s, and the layers back in 10 s.

## Options

Only the last was built and measured.

| Option | Why not |
| --- | --- |
| pion's GCC | It has no probing and does not know when the sender is the limit, so its estimate runs away (pion/interceptor#299, pion/bwe-test#54). |
| A port of libwebrtc's GCC | It steers an encoder that can follow any rate, by small steps from a low start. A forwarder has three rates to choose from, and each move costs a keyframe. A ramp would also delay every join and every takeover. |
| The receiver's estimate (REMB) | Every client would need an estimator of its own. |
| **Measure the link only while it is full** | |

While a link is overloaded, what it delivers is its capacity. So there is no rate controller: the
estimate is the last such measurement, and with none there is no limit. A probe is a short overload made
on purpose. Most false alarms are harmless too, since a link that a keyframe keeps busy is measured
correctly.

The price is that a newcomer on a thin link overloads it once. Behind a 2 s queue at 400 kbit/s, the
opening keyframes filled the queue, the overload was seen after 2.3 s, and the queue was gone after 7 s.

A packet costs about 55 ns, which includes the receiver's share (`go test -bench Packet ./internal/media/bwe`),
against some 5 µs to send it. Its record is four bytes, in a ring that grows only to what is in flight.

## Does a pacer earn its cost?

For a subscriber with no estimate, no: there is no rate to pace at, and spreading a frame would break
up the trains that make sending cheap. In the model's plain fall it made no difference either: median
settling was 575 ms with it and 585 ms without. It matters when other viewers cause keyframes. On a
1.2 Mbit/s link, with a keyframe from each of three cameras every 3 s or so, for 20 runs of 30 s:

| Queue | | Packets overflowed | Audio packets lost | Audio's longest wait, median |
| --- | --- | --- | --- | --- |
| 100 ms | paced | 35 | 1 | 96 ms |
| | not paced | 590 | 7 | 99 ms |
| 200 ms | paced | 0 | 0 | 106 ms |
| | not paced | 14 | 0 | 164 ms |

So subscribers with an estimate are paced, and nobody else. It needs no queue: a slot is already a
cursor into its layer's cache, and the pacer only stops the cursor.

## What went wrong

The estimator met the target in its own model at the first try. Nearly everything below was found only
by the next, more real, test.

**In the model of the link**

- A shallow queue that spilled 4% was never noticed, since loss under 10% counted as noise. Behind a
  queue, 2.5% is now the limit.
- After a cut, a 2 s queue stayed at 900 ms. We guessed that video should wait for it to drain, then that
  it should go at half rate, and neither cured it. The detector had taken the queue for the route's own delay.
- What remained, 150 ms, came partly from leaving out the UDP and IP headers. They are a fifth of an audio
  packet, so the same link measured differently with each mix.

**With the real forwarder, in virtual time**

- The meter skipped reordered packets, and weighed a 1,700 kbit/s layer at 730.
- Rising after each probe bought a keyframe for each step, and tiles went up and down in turn. The budget
  now waits for the end of a run of probes, [unless a tile is paused](bugs/2960-tiles-stayed-paused-after-a-jam.md).
- Taking the higher of two noisy measurements ratcheted the estimate, and moved a tile 9 to 13 s after
  the fall in 4 of 80 runs. A probe must now show 15% more to count.
- A higher layer at half its frame rate looked like a useful middle step. But its keyframes are no
  smaller, and entering it cost one for little gain. It is now only a way down.
- A successor read the audio counters in a drain's gift as one burst of 3 Mbit/s, and paused all video.
  The test had passed, because a picture that never comes back also never changes.
- At 1% loss, 2 crashes in 300 left a tile frozen for most of a second or more. A viewer that misses the first
  packets after the jump cannot know to ask for them, and its keyframe request waited out the calm 1 s spacing.
  In a takeover's first second it now counts as urgent, and none of the 300 do.
- With video paused and nobody talking there was no feedback, so no probe, and so no video ever again.

**With real processes**

- A link only just full gave one viewer in 32 a freeze of 2.3 to 2.7 s, in some runs. A keyframe filled the
  queue in one step and it stayed level, which is just what a longer route looks like. Counting loss more
  heavily seemed to cure it for four runs, and had not. The detector now keeps two base delays, and a queue
  that it took for a route is still suspect when it spills. In the next eight runs, the worst was 1.46 s.
- On a machine with no CPU to spare, about 130 viewers with no limit at all were cut to the least estimate,
  and their tiles paused. We could not make it happen again by stopping or starving the clients. Two things
  could have looked like a growing queue: a worker descheduled between reading its clock and sending, or
  clients that stamped arrivals late. The model is cut too when given such delay. Now a jump of 80 ms is
  taken for a stall, and delay without loss must come twice before it takes an estimate below 600 kbit/s.
- Shedding layers did not save a loop at 360 people: it stayed saturated, and 44% of frames were usable.
  A worker's cost is in packets, and the lowest layer still has one a frame. Shedding now goes on to
  tiles. That load settles with about half of them paused, though it overshoots on the way, and an
  audio-only room beside it lost 3.5% of the run's packets.

**With a real browser**

- Chromium never got its layer back. Empty slots counted as refusals to pad, so a viewer of one tile got
  one or two padding packets a tick, and a 5 Mbit/s link measured 430 kbit/s. Every test had filled its slots.

## Video that never came back

In two runs of 120,000 people, about 30 viewers had no video for 48 and 71 s after a rush that lost packets. We guessed
that the estimator had paused their tiles and not probed back, and searched for that: seeded storms of loss, thin links,
delay, stalls and handoffs in virtual time, each followed by 10 s of a good link (`TestEveryTileComesBackAfterAStorm`).
48 of 900 failed.

| Cause | Cure |
| --- | --- |
| Three talkers take more than the least estimate. The pacer was then always in debt, a probe waited for calm, and video stayed paused **for good** | A backlog is waited for 2 s, and a probe runs on top of it |
| A slow probe is a dozen packets. It fell short of its own rate between ticks, and failed on a clean link | It makes up for missed ticks, and passes if the link kept up |
| With nobody talking, no later packet told that a probe was over, and the next came after 5 s | It ends with the report of its last packet |
| A long queue seen before a silence halved the rate of the next probe | A probe ignores it |

None of 6,000 fails now. Tiles are back after 0.3 s at the median, 6.5 s at the 99th percentile and 9.9 s at worst.
Two more ways to lose video were found by reading: a talker's catch-up burst was kept as its rate for half a minute, and an
idle loop sat out up to 80 s for each step that it had shed.

**But the guess was probably wrong.** Those rooms had one talker, and none of the 48 had. Stopping a
generator for 5 s, at 3% loss, gave the real symptom in three runs of four: all viewers of one track frozen to the end.
A generator catches up by sending 150 frames at once. One is lost and repaired a moment later, the clients decode on and so ask for no
keyframe, and the checker, which followed only 64 frames, has forgotten it. With only that window widened, no run in three
froze, and with the real fix none in six. The large runs were not repeated.

## The brake

In the fall, browsers lost 1 or 2 audio packets and concealed 188 to 218 ms. The queue is full after 300 ms, which is as long as the
detector needs for proof.

| Option | Result |
| --- | --- |
| A quicker detector | Not built. Every keyframe would leave an estimate behind, and every false alarm would cost a layer. |
| Deeper redundancy once loss starts | Not built. The losses are over by the time that the worker hears of them. |
| A longer audio buffer in every browser | Not built. It would hide the step, and add some 100 ms to every conversation. |
| **Hold video at the first sign, and change nothing else** | No packet lost, and about a third of the concealment: see [the figures](performance.md#lossy-and-narrow-links). |

Holding costs nothing if the sign is true, since the video would have waited at the bottleneck. It also hides the evidence
from the detector, so video then goes a little too fast on purpose, and a second surge is the proof. In 40 virtual falls with three
tiles at 80 ms, audio packets dropped went from 56 to 13, and all overflow from 6,386 packets to 1,403. A 2 s queue used to reach
770 to 1,160 ms, and now reaches 210 to 420.

What went wrong:

- We looked only at the last packet of each report. A frame's tail shows the surge and the audio packet behind it does not, which cost one or two reports.
- A trial at a fixed rate could end without proof, and let its backlog go at once. Its rate now rises.
- 30 ms of jitter passed for two surges. Overtaking gave it away in the model, but the simulator's jitter keeps order, as Wi-Fi
  does: 56 brakes in 15 s among 40 viewers, and a freeze of 891 ms. Thresholds on the size of each step got that to 8 and then 24.
  What worked is that a bottleneck never delivers two large packets at once: 1 brake, and a longest gap of 86 ms.
- Probes at their true rate left a queue that video then kept standing. Their excess is now a debt until they pass.
- Rates drift down as they forget the fall's keyframes, and in 3 of 120 falls a tile on the edge rose 9 to 11 s after it. Hence the 25% for a settled tile.
- On a busy machine, browsers seemed to freeze long after the fall. A second viewer on a clean link showed freezes at the same moments, so
  the measurement now has that witness.

## Two hundred seeds

The tests ran 3 seeds, or 5 or 20 in the estimator's own model. At 200, with no bound changed:

| Failures | Cause | Cure, and what it gave |
| --- | --- | --- |
| Lips out of step, up to 1 s: 37 times | A switch took the slot back to the room's clock. Sync then hung on one sender report, and on how soon the lead was squeezed out | The slot keeps its skew, and a change is reported three times. None |
| A deep queue reached 630 ms: 9 of 800 | A surge that began as the link fell was measured at twice the new rate, so the trial refilled the queue | It is measured again from the packets that were queued. None |
| Audio waited over 120 ms at 400 kbit/s: 52 of 200 | An estimate 2% too high, paced at in full. The queue crept up, and was taken for a longer route | 92% behind a queue: 1 left, which had been taken for a slow receiver despite its losses |
| A new viewer froze: 4 of 400 | The uplink reordered a keyframe, the bottleneck drew that out, and 54 packets were sent twice into a full queue | A slot waits 6 ms at a fresh hole. None |
| A small tile at 7 frames a second froze: 5 of 400 | A probe's 60 ms of queue, or a keyframe that a viewer asked for while the last was still in the pacer | Probes of 100 ms on faster links, 97% of a measured rate, and such requests are ignored. None |
| Layers came back after over 10 s: 2 of 400 | A probe whose feedback was lost counted as failed | It is repeated after 500 ms. None |
| Jitter that keeps order cost a layer: 1 of 200 | Two chance surges in a row | The second must rise by 40 ms or spill: from 22 of 1,600 seeds to 1 |

Wrong turns:

- We took the new viewer's freeze for repairs that the brake refused, and let a twentieth of the link pass a backlog. That is kept, and saved 25 ms of 575.
- Adding 5 ms to every measured span, to allow for jitter, halved the rate of a short surge, and cut a 5 Mbit/s link to 3.
- Three rules about the two surges' rates each mended the one failing seed in 200, and another seed failed in its place. Only 1,600 seeds showed the rate, and what changed it.

So the bounds hold with a probability, not always. Of 400 further seeds that no change had seen, the forwarder's three hardest tests failed on none, and the estimator's own on two:
a fall that settled in 2,056 ms, and a layer lost at 5% loss. `go test ./internal/media ./internal/media/bwe -seeds 200` takes about 9 minutes of CPU.

## Audio loss

At 2% loss on each leg, 96.5% of audio packets arrived, against a target of 99%.

| Option | Result |
| --- | --- |
| Retransmission | Not built. Browsers have no RTX for audio, so it would send a packet index twice. Firefox offers no NACK for it either. |
| Opus's own redundancy | Built, and weak: see below. It stays, as a Firefox talker has nothing else. |
| A publisher's redundant packets (RFC 2198), forwarded as they are | Not built. Every listener would pay twice the payload, a Firefox listener would need them unpacked anyway, and a Firefox talker would protect nobody. |
| **Redundancy on each leg** | Over 99.8% of frames usable in `lossy`. Chromium concealed 24 ms in 10 s at 5% loss, against 588 ms. |
| **For Firefox, each frame again as a packet of its own** | It concealed 54 to 108 ms, against 422. The copy has a fresh index and its old timestamp, and needs nothing negotiated. It doubles the packets of audio to such a listener. |

The worker unpacks on arrival, so seats, lanes and gifts see plain Opus, and a recovered frame is just a
packet. Each lane keeps one frame for each seated talker, to repeat. It is repeated only within a slot's
segment, which is what keeps one talker's frame out of another's stream. A run's first packet recovers
nothing, or a frame said while muted would be heard.

Transport-wide feedback decides who gets it. Receiver reports would do without that extension, but a
browser sends one for audio every 5 s, and it counts the talker's losses as the listener's.

What went wrong:

- We first counted redundancy as audio in the allocation, and turned it on for any loss. A 480 kbit/s link
  overflows once as it is measured, and for the next 20 s redundancy took the place of its only tile.
  It now gets only what the allocation leaves.
- That still put off settling after the fall from 5 to 1 Mbit/s: the median of 80 runs went from 1.08 to
  1.32 s, and two missed the 2 s. With loss behind a queue not counted, it is 1.08 s again, and at most 1.56 s.
- We took the repeated frame for that of the packet before. With 5% uplink loss, listeners still concealed
  50 to 219 ms in 10 s. Chromium probes a lossy link with padding on the audio stream, some 200 packets
  in that time. Looking past the padding for the hole brought it to 21 and 23 ms. The downlink does not
  look past it, so a frame that padding follows is not repeated there.

Opus adds redundancy of its own when told of loss, but a talker only hears about its own leg. So the
worker adds the listeners' loss to its reports. The gain is less than we hoped. Chromium, sending a
synthetic buzz to a listener who lost 15%, began to add it after 25 s, and concealment fell from 20 to
7 ms for each lost packet. At 4% it added none in 35 s. We believe that Opus took the buzz for music,
which it protects only at high loss. Real speech was not tested.

## Not tested

Bursts of loss, of which redundancy repairs only the last packet. Real radio links, and queues with active management.
Competing TCP flows and policers have [an entry of their own](bugs/633-shared-and-policed-links.md).

## When the thin link is the worker's

Each estimator takes a worker's own congested link for its viewer's, and cuts video. The cure then hides the fault, and the estimates went along to the next owner, where video took many seconds to return.

So a worker counts who suffers: a tenth of 50 packets lost, a queue, or an overload in the last 2 s. A sample of 30 would mark one viewer in five at 5% loss, by arithmetic. The brake does not count, as every keyframe can set it off.
When half of the people suffer for 500 ms, in two rooms at least, the worker is impaired, and for 10 s gives no estimate to the log or a successor. A viewer whose own link is thin then overloads it once more, as a newcomer does.

## Figures that the manual once had

[performance.md](earlier-figures.md#lossy-and-narrow-links) has the figures for 2% loss, a falling downlink and handoffs over a long path.
Those below are from the same machine.

In `scenarios/overload.yaml`, one loop sent 162,000 packets a second before shedding and 135,000 after. All frames were usable, and the
longest gap was 56 ms.

Audio concealed in 10 s with 5% loss on one leg, from `make -C sdk/js measure ONLY='audio from'`. A range is over four runs, and
the rest are one each. On clean links none was concealed.

| Talker, listener | Lossy downlink | Lossy uplink |
| --- | --- | --- |
| Chromium, Chromium | 24 ms | 21 ms |
| The same, with no redundancy of either kind | 588 ms | 537 ms |
| Chromium, Firefox | 54 to 108 ms | 13 to 97 ms |
| Firefox, Chromium | 26 ms | 451 ms |

After a random storm of loss, thin links, delay, stalls and handoffs, in virtual time, every tile was back on its chosen layer within
10 s in all of 6,000 runs, and within 6.5 s in 99%: `go test -v -run Storm ./internal/media -storms 6000`.

## Constants that the manual leaves out

Proof of overload takes some 300 ms, which is why a brake acts at 25 ms of growth and then paces at a rising rate for a second. Delay without loss takes
the estimate below 600 kbit/s only if it comes again within 3 s. A step up must fit with 10% to spare, or 25% once link and choice have settled. A probe is 140% of the estimate for
150 ms, or 100 ms from 700 kbit/s up. An estimate never expires. A successor takes an unmeasured layer to need half its declared rate. A drain passes on that a link
is lossy, and after a crash the next loss shows it. Audio is never retransmitted: browsers have no RTX for it, and a repair would use an index twice.

## The two seeds of 600 that failed

Seed 455 took a link of 1 Mbit/s for 1.7. A feedback packet was lost while the link spilled two packets in three, and those that it covered counted as delivered. They now count as having fared
like the rest. Our first guess, that the measurement began before the fall, changed nothing. Seed 437 had ten random losses behind its first keyframes, which counted in full as the queue was long.
That queue was draining, and such a one no longer counts. All 600 pass.
