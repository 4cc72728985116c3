# Bounding what a participant's packets can cost

## The problem

A bot marked a keyframe as temporal layer 1 and wrote 800 ms of frames at once, in front of a viewer on 400 kbit/s. The
worker spun for ever, and so did each worker that the room moved to. Twenty-one million runs of the parsers' fuzzers had
found nothing, since no parser was wrong. Three reasonable rules made a cycle:

1. The pacer lets the slot send one packet. The slot starts at the keyframe, and drops it for its layer, which costs nothing.
2. The next packet has waited over 600 ms, so the slot stops, to wait for a keyframe.
3. It still counts as held, the link still has room, and the same keyframe is still live. Go to 1.

`TestAKeyframeInAnUpperTemporalLayerHangsNothing` hung before the fix. Frames of 800 bytes did not trigger it, as the
tile was then paused altogether. With 500 its base layer just fits.

## Options

| Option | Verdict |
| --- | --- |
| Treat every keyframe as base layer | Mends one input. With an honest keyframe the same cycle ran for 50 ms, at one wasted packet a turn |
| A limit on the pacer's loop | Kept, at 256 turns a tick. Alone it would still waste those |
| **A slot never restarts at a keyframe that it gave up** | Removes the cycle, whatever made the slot stop |
| **Budgets on everything that is multiplied by viewers** | See below |
| **A watchdog** | For the next such bug. Go cannot stop a goroutine, so the process exits |

We then read every loop for a bound that a participant sets. `TestWhatOneParticipantCanCostIsBounded` counts the
indexes of one viewer that ten seconds of abuse use:

| Abuse | Before | Bound now | By |
| --- | --- | --- | --- |
| 5,000 video packets a second | 49,999 | 19,000 | The track's budget |
| 1,000 audio packets a second | 9,999 | 2,000 | The same |
| Skipping 400 numbers with each packet | 245,750 | 19,000 | Skipped numbers are charged |
| Subscribing 100 times a second | 153,999 | 25,000 | A start from the cache is charged to the viewer |

RTCP messages and failed handshakes have budgets too. A keyframe more than 1,024 indexes back is no longer a place to
start, since sparse numbers could keep one in the cache while the distance to scan grew without end.

Budgets are per track, so a flood of video leaves its sender's voice alone. They are charged after authentication, or
anybody who can forge an address could spend them.

The watchdog counts its own looks, not the clock's time, so a process that was paused does not exit on waking. It waits
5 s for a loop, whose rooms have long left by then, and 20 s for an owner, whose worker still serves everybody else.

## What went wrong

- At first a packet over the budget was simply dropped. That left holes, which the worker asked for again, and the
  repairs kept the track over its budget after the flood had ended. A real-process test with a burst of 20,000 packets
  showed it. Now the layer's run ends, and viewers start again at a keyframe.
- Audio was charged by the packet, but a listener's slot keeps indexes for holes of up to ten. So the flood still used
  9,994 indexes. Holes are charged there too.

## Fuzzing whole rooms

`FuzzRoom` gives one participant's flags, numbers, timestamps and order of arrival to the fuzzer, along with subscriptions,
feedback, shedding, drains and crashes. It counts datagrams for each step, which is repeatable where a stopwatch is not, and has a
timer only for hangs. It also checks that no viewer's timestamps or picture ids go back, and that an honest talker loses nothing.
That second check found far more than the first: see [timestamps.md](timestamps.md).
