# 86. A worker whose CPU was taken in bursts was not drained

**Found by** the half hour on separate machines, where busy loops took four workers' CPU for 50 to 250 ms every 3 to 9 s.

**Showed as** gaps of 300 ms to 1 s for their people, again and again.

**Cause.** Only the heartbeats' thread measured stalls, and the kernel runs a thread that mostly sleeps ahead of a forwarding loop: 1,200 bursts showed as 36 stalls. And stalls were forgotten after 2 s.

**Fix.** Each loop measures how long it goes without emptying its socket. Three delays of 150 ms in five minutes are a stutter, and the rules for [sick workers](../sick-workers.md) do the rest.
A delay does not count if the loop was 80% busy before it, or in a takeover, since that would follow the rooms. It earns no patience, so verdicts are as quick as before.

**Tests.** `TestALoopReportsOnlyTheDelaysThatAreNotOfItsOwnMaking` and `TestLoopsThatAreHeldUpAgainAndAgainAreAStutter`.

On real processes, with 160 people on two workers of one core, busy loops took one worker's core every 3 s. One run each:

| Build | 16 loops for 500 ms | 12 for 250, with 96 people |
| --- | --- | --- |
| 024a566 | No room moved, and gaps of 300 ms went on to the end | No harm, and no move |
| The fix | Drained at the third burst that held its loop up. The longest gap was 265 ms | No harm, and no move |

**Cost.** A few comparisons in each pass. The first three bursts still cause their gaps.

## Three more workers that were not drained

| Case | Cause | Fix | The test that failed before |
| --- | --- | --- | --- |
| Bursts every 40 s | Delays were forgotten after a minute, for fear that most shared machines would be found | They count for five. A worker must still be twice as bad as the median one, and fewer than three are reported for a minute only, so that they hide nobody | `TestLoopsThatAreHeldUpEveryFortySecondsAreFoundInTheEnd` |
| Three workers of ten have noisy neighbours | Any cause that over a fifth shared was taken to follow the rooms | Machines that measure their own trouble count as one, if they are under half and the rest stay under 0.7. Those that look well once empty still count toward the fifth | `TestWorkersWithNoisyNeighboursAreDrainedIfTheRestHaveRoom` |
| A network fills under a room that has fled another | The room was blamed for five minutes | A minute of faring well on its next worker clears it. Trouble that follows a room shows at once | `TestAWorkerWhoseNetworkFillsUnderARoomThatHasFledIsDrained` |

All three keep more workers empty, which was not safe in a crash: that is [bug 360](360-takeover-past-a-sick-worker.md), fixed with them. They only cause planned moves, and none commits in an outage.
An older worker reports the same fields, with the shorter memory. They were tested in virtual time only.

**Cost.** A worker with three delays stays empty for up to six minutes, and not two. A room whose own trouble comes after each quiet minute moves each time, with its neighbours.

## Open

| What | Why it stays | The test that is expected to fail, or why there is none |
| --- | --- | --- |
| Gaps until a sick worker's rooms have moved, and for good if half of the fleet is sick, the rest is full, or bursts come under three times in five minutes | Nothing forwards while the machine does not run it, and a move needs evidence and a better place | No build could pass |
| A full network gives gaps of seconds until it is drained. A thin link's rooms once took 2.1 s | It shows only in its clients' loss. The 2.1 s were not traced | The same |
| With a third of the CPU that it needs, a worker loses most audio | Audio alone is then [more than it can send](../shedding.md#what-is-left) | No build could pass |
| A quick verdict can fail a healthy worker | A machine's first stall [gives no warning](../quick-verdicts.md), and until it ends all three kinds of evidence are those of a crash. A longer wait only moves the line, and breaks the promise of 70 ms | `TestAWorkerIsNotFailedForItsFirstShortStall`, which only giving up quick verdicts would pass |
| Starved machines pause tiles on good links | It is shedding, which keeps the audio: see below | A worker that is short of time must drop something |
| Audio that is over 1 s late is forwarded | A worker cannot tell a full network from [a talker's bad uplink](../fleet.md#late-audio-reported-as-wrong-media) | Dropping it would silence somebody who is only late |

## Why starved machines pause tiles

We had guessed that late feedback looks like a queue. A model of a worker or a client that is descheduled between its clock and its socket, for 5 to 100 ms on average, never got an estimate in 500 runs of a minute.
On real processes, 40 people with HD shared four cores with busy loops, one run each. With 24 loops no tile was paused. With 64 the worker shed layers and then tiles, for 371 tile-seconds.
Of 34 log lines with a paused tile 33 had no estimate, and one had 1.9 Mbit/s, which pauses none. So the pauses are the worker's answer to having a seventeenth of a core, and say nothing about the links.
