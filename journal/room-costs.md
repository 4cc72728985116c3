# One estimate of cost, and one back-off

## The problem

Placement knew each worker's load and each room's head count, and nothing of what a room costs. It made up for that with three projections of load,
a rule that found out after a move whether the room had been the load, and three rules about the dip in load after a crash. Workers paced joins twice more.
A worker could be on probation, unproven, ailing, sidelined or shunned, each with its own timer. [Bug 631](bugs/631-load-by-heads.md) is what users saw of that.

## The design

- A worker divides its load among its rooms by their packets and bytes, twice a second. **A room keeps its cost when it moves.** So the fleet's load has no dip after a crash,
  and balance knows before a move what it will do. For 1.5 s after a takeover, reports are ignored.
- A report covers only people who had joined a second earlier. The rest are estimated. Only what is measured gets anybody refused.
- The store turns the capacity that the estimate leaves into a rate of joins for each worker. That is the only pacing for load. The worker's queue still paces handshakes, which is about its CPU in the next 25 ms.
- Every offence extends one back-off, from 2 s to a minute. An avoided worker ranks after healthy ones with space, and before any that a room would overload.

Workers of c2244db send no reports, and a new leader has none yet. Their load is divided by heads, through the same code.

## What a newcomer costs

This took five tries. The first two columns are tests in virtual time, where load is linear and shows after a second. They give the load at which a rush into an idle fleet ends,
at the worst of twelve paces and costs, and the same for people who cost five times the guess. Both should be about 0.8. The last column is `real-upgrade.yaml` on 32 idle cores:
1,423 people with HD video join four workers of two cores in 3.6 s. Every run is listed. None refused anybody. All passed but the first of the last row, in which 30 drained people had video gaps of 200 ms or more. That was not traced.

| Estimate | Idle fleet | Costly people | Join p99, ms |
| --- | --- | --- | --- |
| The three projections (16402f65) | Under 0.88 | Under 0.8 | 4,137; 2,662; 2,277 |
| Mean cost of those covered, if a report covers whoever joined 0.75 s before | **2.80** | | |
| The same at 1 s, and at most one viewer of an HD page (aa0e5d7d) | Under 0.88 | | 1,913; 1,622; 1,819 |
| Only with 200 such viewers to a core in place of 150 | | | 2,499; 1,937; 1,864 |
| Also counting no newcomer twice | | **1.03** | |
| Also up to 1.5 times the mean of all who are present (05919394) | Under 0.88 | Under 0.8 | 2,712; 1,528; 1,733 |
| By the *traffic* of those covered, with the rate going where people join (4c36180d) | Under 0.88 | Under 0.8 | 1,364; 1,319; 1,221 |

**Covering somebody too early is far worse than too late.** She then seems to cost nothing, and so does everybody behind her.

**We guessed twice at why joins still waited, and were wrong both times.** A trace of the leader's figures settled it. After 2.7 s, 980 people were in and the measured load was already 0.52 to 0.54 of the usable fleet
in the two quicker runs. With all 1,423 it settled at 0.57. Handshakes and small batches make the first people look twice as costly as they are, so load cannot be extrapolated. Packets can.
Reports now carry both. The last row also changed how the rate is shared: the last to join all go to one or two large rooms, whose workers had a quarter of the rate each. We did not measure those two changes apart. **The goal of 1 s is still missed.** The next step is the same trace, of the last row.

**The price.** An idle fleet takes about 110 people for each core at once, and the next ones wait for up to a second. When 622 people with hardly any media joined three one-core workers in 1.6 s,
the join p99 was 858 ms, against 402 and 664 before. A rush of new *rooms* stops only when its load is measured, so at 500 people a second in a fleet of eight it stopped at 0.79 and not 0.7. Joins still stop at 0.8.

## A full fleet

`full-fleet-kill.yaml` on 32 idle cores, in turns:

| Build | Passed | People let in | Gap p99 at the kill, ms | Join p99, ms |
| --- | --- | --- | --- | --- |
| 16402f65 | 3 of 3 | 1,103; 1,333; 1,269 | 251; 175; 138 | 7,848; 9,732; 4,145 |
| 4c36180d | 2 of 3 | 1,038; 1,152; 1,222 | 297; 400; 239 | 1,765; 2,367; 38,011 |

The failed run ended with 363 joins unanswered. Its figures suggest that the fleet had space again just before the end, and that the waiting crowd then queued for the store's rate.
We had removed the workers' rule that refused such a crowd at once, and that was a mistake. A smaller form of it is back, on the store's rate, with `TestACrowdThatWasBeingRefusedIsAnsweredAtOnceWhenSomeFit`.
The scenario has not been played since. The longer gaps are not explained, and the two builds differ in more than placement.

## Pacing drains

A move keeps both workers busy for the longest of three times: its share of the worker's load, its bytes, and its signalling. The last is the old pace by heads, which rooms without media still need.
In `real-upgrade` a drain now lasts 1.1 to 2.4 s, and lasted 0.2 to 1.0. The gap p99 was 143, 140 and 140 ms, against 152, 143 and 146, in turns.
That is little: both builds had standbys, with which clients move in one round trip, and the workers were only 45% busy. We kept the pace for fuller workers and slower networks, which we have not measured.
It is 3 s for a full worker, and not the 6.5 s that helped before there were standbys. Sick workers are exempt.

## Sick workers

Scaled to three shared cores, with a tenth to a third of the people. Each cell is a gap p99 in ms, for each run. The later build also has standbys and the new forwarding loops, so this shows only that nothing broke.

| Scenario | Before (7cf670fa) | After |
| --- | --- | --- |
| `grey`: thin link; clients cut off; kill | 977; 970; 69 | 1,064; 916; 68 |
| `stutter` | 139 | 167 |
| `wrong-suspicion`, 25 times | 42 | 42 |
| `gateway-brownout` | 55 | 65 |
| `brownout-and-kill`: the kill, two runs | 3,375 (failed, beside a build); 647 | 229; 66 |
| The same: join p99 | 5,521; 1,692 | 9,535; 6,455 |

Joins through starved gateways got slower, and one run refused four. We did not trace that. After the kill most clients are told of a new standby, which is more work for those gateways.

## What it did not achieve

The package did not shrink. It went from 3,372 lines and 124 constants to 3,791 and 125, of which standbys and the two-step move are about 300 lines.
Failure detection, reach and quarantine are over 1,500 lines, and were left alone. What went were mechanisms that acted on each other.

A worker whose processes die every one to five minutes is no longer avoided for the whole of each life, since no back-off passes a minute. One that died 30 times at 3 s is avoided for a minute afterwards, where it was 6 s.
