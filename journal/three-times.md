# Room for three times the busiest hour

## The problem

Only the leader had been played with 1,000 workers ([choosing-standbys.md](choosing-standbys.md)), with one gateway, no observer and no load reports. So nothing that goes with the number of gateways had been counted.

## What is played

A seeded `World` runs every client, owner and packet, which is out of reach for 2 million people. `LargeFleet` in the same package keeps the production leader, table, placer, observer and one gateway's directory.
Workers and gateways are models that send what the real ones do, at the same intervals. Commits take no time, and nobody makes changes, whose cost follows the people ([store-load.md](store-load.md)).
So it counts messages and the leader's work, and says nothing of gaps in media.

The test gives each kind of message a limit for each worker, which is the same at every size. It plays 120 workers by default, in 3 s, and 1,000 with CI's `-seeds 200`, in about 30 s of one core beside the other tests.
Work is only logged, since a clock would make the test flaky.

## What grew faster than the fleet

One run each, on a shared machine. A fleet 3.3 times as large may cost 3.3 times as much.

| | 300 workers | 1,000 | After the fix |
| --- | --- | --- | --- |
| Opening every room, since each compared all workers | 4.3 s | 21.7 s | 3.6 and 13.2 s. An ordinary room takes the best of 96, unless that one is hot |
| Choosing observers in a fleet with one zone, once a second, under the lock that heartbeats need | 1.2 ms | 12.9 ms | 0.15 and 0.66 ms. The search ends at the best distance that the fleet has |
| Reports of a lost zone, from each gateway on each worker, in each 100 ms (by arithmetic) | 7,000 | 78,000 | 1,328 and 6,737 in all, by [witnesses](witnesses.md) |
| Keepalives a second, if every link is in use but quiet (by arithmetic) | 63,000 | 700,000 | 63,000 and about 235,000. A gateway asks 640 a second, and those that it witnesses |

The second was found by reading, as the simulation has three zones. A new leader (0.8 and 2.8 s of work) and a lost zone (0.8 and 3.2 s) were near enough already.

## What still does

**Every gateway is told of every claim.** A lost zone sends 40 MiB of them at 300 workers, and 449 MiB at 1,000. Each gateway also lists its workers to a new leader, which is 0.2 and 2.7 MiB in all.

| Option | By estimate, at 1,000 workers |
| --- | --- |
| As it is | 449 MiB, encoded once and written by other threads. With ten shards each leader sends 45 MiB, or 40 ms of a 10 Gbit/s link |
| Say only which workers are gone, and let gateways ask for their rooms | About 30 MB, but 440,000 look-ups on the leaders' own threads, a round trip more, and a question for many of the 670,000 people who come from the lost gateways |
| Gateways subscribe to rooms | A message for nearly every join and leave, and all subscriptions again for each new leader |

Neither was built: they move work from the network to the one thread that commits. They would win at perhaps ten times the busiest hour. The test bounds this kind for each gateway.

**Links in use.** People choose gateways at random, so at the peak each gateway has some on every worker. Those links are fewer than the people, but they are 350,000.

## A wrong lead

The first run had a new leader send every standby its whole copy again. The model had read the leader's messages without decoding them, and so missed the records that are encoded by hand.
