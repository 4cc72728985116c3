# Links on demand, with a few witnesses for each worker

## The problem

Every gateway kept a link to every worker, and asked on each for a keepalive twice a second. With 300 workers, 105 gateways and almost nobody there (`scenarios/bench/idle-fleet.yaml`), the servers of c2244db took 26 of a machine's 32 cores.
Those of 9f26f971 collapsed in the one run that we made, on a host that withheld much of its time: no change was answered from the twelfth second on.

The traffic could not just go, as these rested on it:

| Rule | What it needs from gateways | Where that now comes from |
| --- | --- | --- |
| The guard fails a silent worker only if half of the gateways have lost it | To tell a lost zone from a store that is cut off | The witnesses of all silent workers, pooled |
| A worker that most gateways cannot reach is failed | A true majority, since a wrong verdict moves healthy rooms | An inquiry: the leader has every gateway dial it |
| No room goes to a worker that gateways cannot reach | Word on a worker that has nobody yet | Its witnesses |
| A gateway that reaches no worker is not ready | Enough workers to tell its fault from theirs | The twelve or more that it witnesses |
| A gateway says "no quorum" only if it hears most workers | A fair sample | A roll call of 64, when it has lost the store and some workers |
| A successor evicts a zombie through gateways | Any path to it | Its witnesses, and the gateways of its people. This is the one rule that has less than before |

## Options

Cores are workers', gateways' and the store's, on an otherwise idle 32-core machine. The two designs were played once and twice, in one benchmark, both with 5f6b2b14†.

| Design | Links | Cores | Until all had joined |
| --- | --- | --- | --- |
| c2244db | 31,500 | 16.3 + 8.0 + 1.9 | 9 and 10 s; 26 s on a fresh machine |
| A mesh whose unused links are asked every 3 s, with witnesses (1ab65992†, removed by f9971911†) | 31,500 | 10.3 + 6.6 + 3.0 | 17 s on a fresh machine |
| **Links on demand, with witnesses** (ed82602b†) | about 2,000 | 8.1 + 3.4 + 3.0 | 6 and 7 s; later builds 14 to 16 s on a fresh machine |
| Sending a room's people to a few gateways | | Not built | |

A quiet link is not free. Workers of the last release close one after 10 s, each end checks its certificate every second, and a gateway looks at each link 40 times a second. Those could be cut further,
but not the 0.2 MiB and the handshake for each pair. What the mesh buys is a handoff with no dial.

The third design does nothing for an idle fleet unless unused links go too. It would cut the links in use at the peak. But clients know one URL, behind a balancer, so it needs
a redirect that released clients do not follow, or a second hop between gateways.

## How witnesses are chosen

Workers' ids are random, and each gateway's name is hashed onto the same ring. The leader tells each gateway an arc, which passes five gateways and twelve workers. So a duty is two numbers, shards agree with no talk,
and a gateway that leaves causes under 50 dials. A leader of the last release names no arc, which means all workers, and a gateway of that release watches all anyway. So an upgrade needs no switch.
One from c2244db, with 30 workers, 12 gateways and a pause of nine workers halfway, kept every promise. An earlier run of it was void, as its host withheld 18% of the time.

## Five gateways are no majority

| Rule that we considered or tried | What is wrong with it |
| --- | --- |
| Most of a worker's witnesses decide | When a third of the gateways lose a zone, they are most of the witnesses of one worker in five. When a zone dies, its gateways count as heard for 1.2 s, and block as many verdicts |
| All of its witnesses decide | Built. In one of five draws, `TestAZoneThatMostGatewaysReachIsGuarded` failed four healthy workers, since neighbours on the ring share their witnesses |
| A roll call of the whole fleet | Built. An overloaded fleet has both of its signs, and would answer them with 31,500 dials. It is now 64 for each gateway |

In a roll call of 64, a gateway that hears a third of the fleet takes itself for the majority about once in 1,000 times. When a fleet is cut into equal halves, each gateway's verdict is a toss-up.
One that errs says "no quorum" and stays ready, where it should say that it is cut off. It still advises its clients to try another gateway.

## The idle processes' own cost

Waking a thread costs tens of microseconds on these machines, since its caches are cold and Go wakes one or two more to look for work. So what counts is the number of wake-ups. Each row has the ones above it.

| Change | Cores: workers + gateways + store | In all, each run |
| --- | --- | --- |
| Links on demand. Timers share a grid, 25 heartbeats are sealed at a time, an empty worker beats every 100 ms | 8.1 + 3.4 + 3.0 | 14.4, 14.5 |
| A calm gateway looks every 100 ms. Processes are staggered in steps of 25 ms. Credentials are parsed only when they change, where each process had checked signatures every second | 7.2 + 1.6 + 2.2 | 11.0 |
| UDP heartbeats join the grid | 6.6 + 1.5 + 2.0 | 10.2, 10.0 |
| Followers are asked every 3 s while the leader is heard. No second poll after a lone message | 6.8 + 1.4 + 2.0 | 10.8, 10.2, 9.7 |
| A worker with under 20 people beats every 100 ms too. Samples are not rounded up | 6.5 + 1.4 + 1.9 | 10.2, 9.5, 9.8 |
| Steps of 100 ms, in turns with the row above | 6.1 + 1.4 + 1.8 | 9.3, 9.2, 9.3 |
| Samples are rounded up again (0be9bcbf†, with all that had landed by then) | 6.5 + 1.5 + 1.9 | 10.3, 9.8, 9.6 |

Every one of those runs passed. The target was 10 cores, so there is no margin. Rows are from different machines, but for the fifth and sixth, and machines differ by as much as the fourth and fifth rows gain. Changes within a row were not timed apart.
At a fifth of the size on five shared cores, links on demand alone took the workers from 2.4 to 2.1 cores, and the rest of the first row to 1.4.

**Processes that wake together gain mostly on one machine,** where they share warm caches. On separate machines only the store gains. Steps of 100 ms also raised the p99 of acknowledgements there from 11 to 16 ms.
Not rounding samples up was undone: a witness then reported a lost zone after as much as 645 ms, and its test allows 575.

What is left of a worker's 20 ms a second is mostly its 100 UDP heartbeats, and Go's monitor thread. Rarer heartbeats from empty workers would save up to 1.5 cores. We kept them, because an empty worker is somebody's standby.

## What it costs

These are the times from a fault to the claim, in ms, with 90 workers, 32 gateways and 660 people on one 32-core machine, in turns. The host withheld 41, 36 and 16% of c2244db's time, so that its first two runs were void, and 1, 12 and 15% of ours.
The builds differ in much else too.

| Fault | c2244db | With witnesses |
| --- | --- | --- |
| A worker is killed | 9, 103, 7 | 8, 6, 8 |
| A worker is paused | 532, 321, 189 | 163, 104, 171 |
| A worker with few people loses all gateways | 4,721, 1,824, 1,821 | 1,854, 1,890, 1,890 |
| A third of the workers and gateways are paused | 934, 420, 338 | 316, 313, 318 |
| From that claim until people are told, at the median | 229, 18, 16 | 54, 118, 103 |

With 30 workers and 12 gateways (`scenarios/bench/witnesses.yaml`, one run each), 9f26f971 and this design took 1,775 and 1,847 for the third fault, and 310 and 308 for the fourth.

- `unreachable` comes 30 to 70 ms later, for its inquiry.
- After the loss of a zone of a nearly idle fleet, people hear of their new owner up to 100 ms later, which we put down to hundreds of dials on one machine. Media that has a standby does not wait for that.
- In virtual time, a witness of a large idle fleet reports a lost zone after a mean of 275 to 375 ms, and 575 at worst. A gateway with every link takes 325 at worst. A busy gateway has those links, and is as quick as before.
- A stalled link to a follower is replaced after about 4.5 s, and not 2.3, while the leader is heard.
- A gateway that loses the store and several workers together refuses 225 ms later, after its roll call.
- Confined to 10 cores together with its clients, the scenario did not finish in 100 s (one run, at the third row). Workers that have no observers yet send 40 heartbeats a second to every store node, so a start needs cores to spare.

## The idle fleet again

With nothing more done for it, af48bb30† passed three times in a row, at 9.6, 9.2 and 8.9 cores. We take the difference from the last row above to be the machine's.
In a profile of 40 such workers, the UDP heartbeats are a third of a worker's time, its few people's media a quarter, and answers to gateways' keepalives a sixth.

| Idea | Result |
| --- | --- |
| Answer a keepalive on the link's reader, and wake no writer (3e4a1ef7†, removed by 3e7c8832†) | 9.0, 8.8 and 8.8 cores, in turns with the runs above. The gateways, which had not changed, gained as much as the workers |
| Fewer heartbeats from workers that have no observers | Not built. Every worker has observers before the measured time begins |
| Rarer polls of an empty worker's media port | Not built. It polls ten times a second, on a wake-up that it has anyway |
