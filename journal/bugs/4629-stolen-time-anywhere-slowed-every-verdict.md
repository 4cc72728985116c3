# 4629. Stolen time anywhere slowed every verdict

**Found by** every run on separate machines. A frozen worker was failed after 300 ms, even where the median machine lost 2 to 4% of its time.

**Cause.** A worker asked for four times what a core had lost in its worst half second, so 15% gave the full 300 ms. The second worst host's wait was then given to all, and some two hosts nearly always had such a half second.

**Evidence.** The machines of six runs read the kernel's counters every 50 ms, which is ten machine-hours. They show 594 times that a core lost 60 ms or more, the longest 230.
Each came after a warning on its own machine: none was longer than 0.71 times the loss of the worst half second in the 20 s before.

| Replayed on the workers' machines of those runs | Mean wait | Stalls that outlast it |
| --- | --- | --- |
| Four times, and other hosts count in full, as before | 296 ms | 0 |
| Twice, and other hosts count in full | 252 | 0 |
| **Twice, and other hosts count for half** | 171 | 0 |
| Twice, and other hosts do not count | 146 | 0 |
| Once, and other hosts do not count | 102 | 0 |

**Fix.** The middle row. It keeps a margin of nearly three over the worst stall, since the counters do not show a network that stands still. A stall that two hosts have really seen still counts in full.

**Cost.** The evidence is from one kind of virtual machine. Where stalls come with less warning, a worker that stands still for 100 to 300 ms is failed where it used to be waited for.

**On real machines.** Two runs on hosts that withheld 10 and 11% from the median worker failed no healthy worker. Single frozen workers were failed after 221, 226 and 303 ms.
A worker that the scenario stops for 250 ms in every second was failed at its first stop, after 173 ms, as it is on a quiet machine. It used to be drained at its second.

**Tests.** `placement.TestStolenTimeOnOtherHostsCountsForHalf`, and `liveness.TestTimeoutFollowsWhatTheMachineHasLatelyShown`, where a tenth stolen now earns 100 ms and not 200.

## A killed worker's claim

We looked at this too, and changed nothing. In runs on quiet hosts it commits 11 to 17 ms after the kill, of which the commit is 3 to 7. On one machine it took 8 and 9.
Linux frees a process's memory before it closes its sockets. In small pages that took 8 ms for 100 MB and 27 for 350, but a worker's heap is in huge pages already. Only a second process that holds the links could close them sooner.
In a zone's loss the leader spends about 20 µs on each claim, or 27 ms for a cell, and a profile shows no part that stands out.
