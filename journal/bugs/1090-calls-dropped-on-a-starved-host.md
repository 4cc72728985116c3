# 1090. Calls were dropped on a starved host

**Found by** a model that measured recovery, in a [run of 21 faults](../crash-milliseconds.md#many-faults-on-a-starved-machine) with 29% of the CPU stolen.

**Showed as** 74 s in which no change was answered, and 1,941 dropped calls of 1,992. Servers and simulated clients shared the machine, and no logs were kept.

**Tracing.** We starved each side alone. Real-time processes took bursts of each core, or the simulator's `steal` stopped the servers.

| Starved | People | Runs | Generator's lag, p99 | Dropped calls | Unanswered requests |
| --- | --- | --- | --- | --- | --- |
| Everything, by about 40% of 32 cores: `many-faults` on e52f985b and 46532541 | 2,000 | 5 | 0.4 to 0.5 s | 0 | 0 |
| The same on e52f985b, while the host also withheld 339 CPU-seconds | 2,000 | 1 | 35 s | 0, but a gap of 81 s | 0 |
| The servers, all on 60% of one core | 240 | 2 | 0.2 and 1 s | 0 | 0 |
| The store, the gateways and two of four workers, stopped for half of the time and up to 1.4 s at once | About 50 | 4 | Under 50 ms | 0 | 0 |
| The generator, on 20% of one core | 240 | 1 | 12 s | 8 | 0 |

**Cause.** As far as we could reproduce it, it is the generator. In the run with the gap of 81 s, the generator used 45% more CPU than in the others, while the workers forwarded under half as much. Media was back for the last three faults.
By reading, a loop of the generator first sends every frame that it owes, and only then reads its sockets and runs its timers. Once making frames takes all the CPU that it gets, each round is longer than the last. Its clients then read no answer, and time out.
No real client does that, since a camera drops frames.

**Not shown.** No run had unanswered requests, and none was as idle as the first, whose machine was 24% busy. So that run's cause stays an inference.

**Fix.** There is none to make in the servers. The generator is unchanged: such a run is already void, and dropping frames would make every starved run lighter.

**Wrong guesses.** The first run stalled at its first isolation, so we suspected the simulator's proxies, but found no way for a cut to outlast its healing. We also suspected the fixes after e52f985b, since three of their runs were starved and did badly.
Under the same bursts the two commits had the same gaps.

**Test.** `TestFaultsAmongStarvedServersDropNoCall` guards the servers' side. It has never failed.

**Later.** Starving only the servers, at a larger size, showed faults of theirs too: [bug 2451](2451-starved-servers-fail-each-other.md).
