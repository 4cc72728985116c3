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

**The kept excuses, checked again.** Another model widened these rules on purpose in twelve ways, and the checker's own tests caught eleven. The limit of 2 s for one person after a relay's crash had no test, and has one now.
The brief sets no limit for a lossy or narrow path, and no media can be interrupted before a first handshake. It does not allow for time without a quorum, but no claim can commit then.

**Unjudged tests.** The queue of tests now fails if over a fifth of the fault jobs are not judged.

## The tests' defaults

Real clusters in tests ran their store nodes with no runtime directory, so that every kill was a power cut. Most seeded schedules had no roll call. Both now have what ships.

| To play | Write |
| --- | --- |
| A store node that loses its machine's memory | `Process.CutPower`, or `power_cut: true` in a scenario's `kill` |
| Owners and standbys that answer too late | `Store.skipsRoll` |

The tests that restart a whole shard to make it compare logs cut the power, and so do the scenarios `store.yaml` and `store-restarts.yaml`. The benchmark scenarios do not, so their restarts of store nodes may be quicker than their recorded figures.
A test that passes either way could have lost its point in silence. So we listed the schedules in which a room was now handed back. Five tests meant a loss, and opt out, though three of those had still passed.
The twelve mutants whose schedules now have a roll call are still caught. The new defaults showed no bug in the product.

**Test.** `cluster.TestAStoreNodeKeepsItsVoteThroughAKillAndNotThroughAPowerCut`, which passed 20 of 20. The other tests of real processes that kill a store node ran once to three times with the new default, and not 20. Of the recorder's three, only one ran.

**Still open.** `TestRandomSchedulesOfEras` calls the roll only until a run's first new era. Its checker cannot follow a log that is replaced. With the roll call it failed 2 of 24 seeds, and in both an owner had rightly handed back a change that was still pending.
So hand-backs in a new era are held by the scripted tests and the random backups, and not by that checker.
