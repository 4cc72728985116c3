# 4202. The simulator excused more than the promises allow

**Found by** a model that read every change to the checkers. We then went through each excuse in `sim/check`.

| Excuse | What became of it |
| --- | --- |
| A stop of 50 ms on any of a worker's cores excused a verdict on it, and gave its people 2 s | **Gone.** The verdict and the gaps count. No control can tell whether the worker ran on that core, so a run with no other violation is void. It used to pass, which hid [bug 1141](1141-stolen-cpu.md) |
| A queue of 80 ms on the path excused a whole gap of video, however long, even if it came as the gap ended | **Narrowed** to the queue's own time and the next second |
| A stop of the control that reads the probes counted as a silence of every path | **Gone,** with [4701](4701-the-controls-loaded-the-machines.md) |
| The time in which the worst of her generator's or worker's cores stood still is taken off a gap | Kept. It is wider than its reason where a process has several cores. We thought of counting only the stops that lie wholly within the gap, but a thread can be woken on a core that has already stopped. The raw counts are reported beside it |
| A run whose machines took over 2% of the time is void, and a stop of 300 ms makes the next second's gaps unsure | Kept, since a void run is no pass |
| A gap that begins at a relay's crash gets 2 s, whoever has it | Kept. A host's relays share an address, so no client can tell which was hers |
| A planned move just after a first handshake gets 2 s | Kept. She has had no media that it could interrupt |
| Time with no quorum or no worker is not held against a crash's 2 s | Kept. No claim can commit then, which P6 says. Without a crash, an outage's gaps are held to 200 ms |
| Lossy and narrow paths have looser limits | Kept. They are also compared with the same people's gaps while there is no fault |

**Tests.** Four cases of `TestOnlyHerOwnPathAndCoresAreDiscounted` failed before. A fifth shows that a gap at such a verdict hides no other.

**Cost.** On a noisy host, more fault tests end as `NOT JUDGED` where they passed.

**Still open.** CI passes however many tests end so. Real clusters in tests still run their store nodes with no runtime directory, and many seeded schedules with no roll call.
