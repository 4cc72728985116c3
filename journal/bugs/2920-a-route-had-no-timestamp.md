# 2920. A route in the media had timestamp 0

**Found by** the audit, with seed 1046497150: "P5 clocks" 19 times. It was never released.

**Cause.** A [route in the media](../routes-in-the-media.md) repeats its slot's last timestamp, and goes to the quietest talker slot. A slot that has never played has the timestamp 0.
Its first talker, or any successor, then starts at the room's clock. That clock wraps once in 25 hours, and for half of them 0 lies ahead of it, so the stream seemed to step back by hours. Runs in the other half of the day passed.
Both clients drop the packet before any jitter buffer, so nobody heard it. A client written from the protocol may rely on the promise.

| Option | Verdict |
| --- | --- |
| Have the audit skip track 0 | No. The promise is about the wire |
| Stamp each route with the present time | No. The next talker's frames were captured earlier, so she would be pushed ahead of the room's clock, and keep that lead |
| Compute a stamp for each route, and keep none | No. Two owners' clocks differ by up to 10 ms, so it could step back at a drain |
| **Start such a slot 2 s behind the room's clock** | Chosen. No talker is later than that. The stamp is the slot's own from then on, so drains and crashes treat it like any frame's |

**Test.** `media.TestTimestampsMoveForwardFromAMessageOnAnUnusedSlot` plays five times of day, with one owner, a drain and a crash. All three failed before.
