# 2450. A starved fleet emptied the first worker to stutter

**Found by** a model that starved all servers at once, and left the clients their cores. It was looking for the calls that [bug 1090](1090-calls-dropped-on-a-starved-host.md) had dropped.

**Method.** `lantern sim` played about 7,400 people, over a quarter of them with light media, on four workers, three gateways and three store nodes. Each person left once a minute. For 20 s every server was under `throttle` to 50%, or under `steal` of 45% in bursts of 150 ms.
The two scenarios ran side by side on 32 cores, three times for each build in turn. Three of the runs with `steal` were void for a generator's lag of 53 to 59 ms. Commit d11402e1 has the [cure for jams](../jams.md).

| | Build | Calls dropped | Workers failed | Rooms moved, but for balance | Ack p99, s | Audio usable, % |
| --- | --- | --- | --- | --- | --- | --- |
| `throttle` | b198e301 | 0, 0, 0 | 6, 7, 0 | 3,559, 2,856, 0 | 15, 19, 4.6 | 50, 46, 87 |
| | d11402e1 | 0, 0, 0 | 0, 0, 0 | 8, 3, 213 | 3.3, 2.4, 4.8 | 80, 84, 77 |
| `steal` | b198e301 | 0, 0, 0 | 1, 1, 1 | 459, 443, 425 | 0.8, 0.7, 0.7 | 94, 97, 97 |
| | d11402e1 | 0, 0, 0 | 0, 1, 1 | 192, 210, 472 | 0.7, 0.7, 0.7 | 98, 96, 97 |

A second batch, on another machine, set d11402e1 against the fix below, 8331d343. **It shows that the first batch's gain under `throttle` was luck.** One run of each scenario with the fix ended early, on a port that the other had taken.
One of d11402e1 under `throttle` gave no verdict, and ended in a dump of goroutines that we did not keep. Three runs of the fix and two of d11402e1 were void.

| | Build | Calls dropped | Workers failed | Rooms moved as `stutters` |
| --- | --- | --- | --- | --- |
| `throttle` | d11402e1 | 0, unknown, 0 | 7, 5, 11 | 2, 0, 0 |
| | 8331d343 | 0, 0, unknown | 9, 9, 12 | 0, 0, 0 |
| `steal` | d11402e1 | 0, 0, 0 | 1, 1, 1 | 265, 279, 251 |
| | 8331d343 | 0, 0, unknown | 1, 1, 1 | 0, 271, 0 |

So no call was dropped at these shares. Video stopped for the whole 20 s under `throttle`, and joins were refused for up to 37 s, in both builds. We did not trace why that outlasts the shortage.

**The rest is [bug 2451](2451-starved-servers-fail-each-other.md),** where a smaller share did drop calls. Under `throttle`, workers were failed as silent one after another, and each verdict gave the rest more to do. Seven of the ten runs that gave a verdict also reported `wrong_media`, 7 to 981 times, in all three builds.

**What still fed on itself.** In four of d11402e1's six runs, 18 to 260 rooms moved as `stutters`, to workers that were as starved. We take the cause to be this: a worker must stutter, with stalls twice as long as the median worker's, and at the start of a shortage the unluckiest one does.

**Fix.** While the median worker has lately stood still for 70 ms, a stutter must last for 2 s before its worker is emptied. By then the others have shown theirs. `TestTheFirstToStutterInAStarvedFleetIsNotEmptied` holds that.

It spared two runs of three, so it is a cure in part.

**Cost.** Among noisy machines, the one that really is worse keeps its rooms 2 s longer.
