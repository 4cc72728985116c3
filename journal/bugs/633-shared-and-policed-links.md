# 633: downloads, policers, and people who only watch

Three faults on a viewer's own link, with three causes.

## A download starved the call

One CUBIC download on a link of 5 Mbit/s with a 500 ms queue left a real Chromium 154 kbit/s of video, where the call needed 1,700.

The estimator takes what an overloaded link delivers for its capacity. That is true only if the queue is our own. Behind another flow's queue the
link delivers about what it is given, so each "measurement" was the last rate sent, less a margin, and the estimate stepped down to its floor.
Probes waited for an empty queue, which never came.

We first added a CUBIC flow to the model of a link (`linktest.Download`). It showed the fault, and worse than the browser did, because the model's
cameras have no temporal layers and its three talkers take 177 kbit/s.

### Options

| Option | Result |
| --- | --- |
| Read the link's rate from the spacing of a frame's packets, and take half | Not built. Wi-Fi and mobile links hand packets over in bunches, and would look shared and fast while we alone overload them |
| Ignore delay and follow loss, as TCP does | Not built. It would fill every deep queue, also with no download |
| Call a link shared when it is overloaded twice while delivering nearly all of its load | Not built. A slowly fading link looks just the same |
| **Treat each cut as a test.** Our own queue drains when we send at half the measured rate, and another flow's does not | Built: `bwe/crosstraffic.go` |

On a shared link, probes go ahead in spite of the queue, and only a fall below 70% or lasting loss cuts the estimate. Nothing computes a share.
A first-in, first-out queue delivers less of a probe the larger that is beside the link, so probes stop passing at about half of it.

### What each step gave

Medians of 12 seeds over 40 s, for one large tile on the link above.

| Step | Video, kbit/s | Paused, median and worst |
| --- | --- | --- |
| Before | 28 | 38 s, 39 s |
| The test, going back to the first measurement once the link is found shared | 503 | 0, 8 s |
| In place of that, going back to having no limit (dropped) | 404 | 8 s, 19 s |
| Loss judged over 2 s, and cuts of at most 30% | 509 | 0, 0.5 s |
| A probe counts as 115% of what it showed | 783 | 0, 0.5 s |
| As it is now | 847 | 0, 1.4 s |

With three tiles that want 2.7 Mbit/s (`TestACallKeepsItsShareBesideDownloads`, medians of 20 seeds, in kbit/s):

| Link, queue, downloads | Video before | Video now | Each download now |
| --- | --- | --- | --- |
| 5 Mbit/s, 500 ms, 1 | 51 | 1,717 | 3,025 |
| 5 Mbit/s, 100 ms, 1 | 1,025 | 2,434 | 2,271 |
| 2 Mbit/s, 300 ms, 1 | 19 | 794 | 961 |
| 10 Mbit/s, 200 ms, 1 | 1,145 | 2,469 | 7,152 |
| 8 Mbit/s, 300 ms, 3 | 47 | 2,263 | 1,812 |

Real Chromium beside the kernel's CUBIC got 496 and 1,409 kbit/s in two runs, with no pause. The top layer needs an estimate of just about half
of that link, so chance decides whether it is reached. Both runs still froze for 3 to 4 s of 40, since each of the download's losses takes 500 ms to repair.

### Wrong turns

- Lifting the limit once the link was found shared sent an unpaced keyframe into a full queue. A quarter was lost, and the next cut was deeper than the first.
- The first test computed when our own queue should have drained. With audio alone near the estimate, that time never came. A time-out cured that,
  and took our own 2 s queue for another's. Asking only whether the queue has stopped shrinking is simpler, and needs no rate.
- **Three viewers on one link kept its queue full for each other** after the download had ended: 469 ms at the median. Each one's test found the
  others' queue. Tolerating 2% or 1% of loss, and not 5%, left 307 and 33 ms at the median and over 440 at worst, and cost a quarter of the video beside a download.
  All viewers now repeat the test together, at each multiple of 30 s on the clock. The queue is then 8 ms, and 16 at worst. That and the loss limit of 3% cost up to an eighth of the video beside a download.
- Letting no first overload take the estimate below 600 kbit/s ended most pauses for somebody who joins during a download. It also left a link of
  480 kbit/s overestimated for 14 s, which an existing test caught in one seed of 200. We took it out.

### What is left

Somebody who joins during a download never sees the empty link, so she takes the bottom of TCP's sawtooth for it, and TCP's back-off can pass for
her own queue draining. In the model her tile is then paused for 4 to 6 s at the median on half of the ten links tried, and for 26 s at worst. Behind
a queue of a second, a download's slow start pauses a tile for about 6 s. BBR, and downloads on the publisher's side, were not tried.

## Policers cut the ends of frames

A frame leaves the worker as one burst. A policer of 10 Mbit/s with a bucket of 8 KB lost 8.1% of a real Chromium's 1.7 Mbit/s. That is under the 10% at
which loss counts as overload, and a lower layer would have been the wrong cure.

Pacing everybody would give up the batches that make sending cheap. So `bwe/bursts.go` watches where losses fall. Random loss falls anywhere in a burst, and
a policer's falls at the end. After a dozen of those, that viewer's video is limited to three quarters of what got through, in each 8 ms. Chromium then lost nothing in 25 s.
In the model, 400 seeds of 5% random loss set no limit. A limit that holds video back for 250 ms rises by half, so a false alarm cannot starve a gallery.

The first form worked with the browser and failed in the model. We guessed twice that the evidence was spoilt by the next frame, or by records that had been
overwritten. Printing the packets showed that a small audio packet slips through behind the lost ones, which made the loss look like one in the middle.

## People who only watch

A receiver that sends nothing gets no report blocks, so it cannot measure its round trip, and libwebrtc assumes 100 ms. Chromium offers RFC 3611's
reference time reports for this. The SDK now accepts them, and the worker answers inside its periodic report, so they use no further SRTCP index.

Fifteen single losses at a round trip of 300 ms:

| Viewer | Requests | Freezes |
| --- | --- | --- |
| Chromium that only watches, before | 22, 29, 27 | 10, 12, 11 |
| The same, now | 15, 15, 15 | 12, 11, 12 |
| Chromium that also talks | 15 | 11 |
| Firefox that only watches | 27, 23 | 11, 9 |
| Firefox that also talks | 15 | 9 |

So a Chromium that watches now fares like one that talks. The report's threefold freezes did not show in this set-up, before or after.
Firefox does not offer the reports, and naming them in the answer changed nothing.
