# Keeping a lost host's load spare

## The problem

The reserve counted seats. Three one-core workers took people until each was at 85%, and when one was killed everybody's video fell to 1 to 13% of
its frames. Load was the loops' share of wall time, which under a CPU quota read 0.2 and then 1.0, and said nothing of handshakes or bandwidth.

## What is measured

Load is now the greatest of the loops' share, the process's CPU over what it may use, and bytes over `--bandwidth`. `GOMAXPROCS` would have been
the easy way to the quota, but it is rounded up to at least two, so half a core would read as a quarter of what it is. A link's speed cannot be read
on most virtual machines, so bandwidth is a flag.

## What is refused

We first expected refusing new rooms to be enough. It is not: in `full-fleet-kill.yaml` every room opens with one person while the fleet is light, and fills over 20 s.
With rooms alone refused, 2,680 people came in and the fleet collapsed before any fault. So there are two steps. Rooms are refused when the survivors of the
planned loss would be at 0.8, which leaves meetings room to fill, and joins at 0.9. A loop falls behind at 1, and two loads
cost less together than apart, as passes get longer.

| Choice | Why |
| --- | --- |
| The store decides, and tells workers | A worker that refused at its own share of the reserve would turn people away while its neighbours were idle |
| Load is projected by at most half | The cost for each person is wild while there are few. An idle loop's polling alone made it nearly three times too high |
| The reserve is remembered for five minutes | Otherwise two survivors at 70% would at once want a reserve of their own, and refuse joins just when a worker has failed or is being upgraded |

Those limits were too high. At 0.9 the survivors of the kill ran at 0.93 to 0.99, and bystanders had gaps of 290 ms or more, in both runs. At 0.7 and 0.8 two runs of three passed.
The third overshot, and did so at lower limits too: 2,800 people who retry every 2 s flood in at each dip. So the fleet now stops a tenth earlier, unless a
worker has just been lost, and once it refuses joins it goes on until new rooms would be admitted again.

The waiver first applied to a full fleet too (commit a1cac78). At the kill, the dead worker's load left the sum before its successors reported theirs, the fleet reopened,
and the waiting crowd took it from 1,025 people to 1,881, with gaps of 10 s. A fleet that was refusing joins now goes on refusing through a failure.

A rush still ran past the limit, until its load was [projected by the fleet's head count](bugs/081-admission-overshoots.md).

The price: a fleet of two or three refuses joins at 53% load, and a starved machine reads as a loaded one.
