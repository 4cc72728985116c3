# A change, hop by hop

On separate machines one cell's changes took 36 to 48 ms at p50 and 80 to 450 at p99, where the network and a sync need 9. [The earlier budget](store-acks.md) was mostly remainders.

## Where the time goes

A throwaway build of f9dfbe59 stamped the changes of one room in 32 at thirteen points. It played `one-cell.yaml` once on 39 machines, whose hosts withheld 1 to 9% from the median machine of each role.
Clocks were aligned by each pair's quickest trips. These are 35,366 changes outside faults, in ms.

| Step | Mean | p50 | p99 | Mean in the slowest 1% |
| --- | --- | --- | --- | --- |
| Client to gateway, with its tick | 3.7 | 3.2 | 15.0 | 15.7 |
| **The gateway's grid** | **8.2** | 7.7 | 20.2 | 8.8 |
| Gateway to worker | 2.4 | 2.0 | 10.2 | 6.3 |
| The worker's gap between writes | 2.6 | 2.6 | 6.5 | 3.5 |
| Worker to leader | 1.7 | 1.5 | 5.1 | 2.4 |
| The wait for the leader's next round | 1.6 | 1.6 | 3.7 | 1.6 |
| The commit: a follower and its sync | 4.1 | 3.7 | 10.0 | 4.2 |
| Leader to worker | 2.1 | 1.8 | 9.0 | 5.3 |
| Applying and writing | 0.1 | 0.1 | 1.0 | 0.7 |
| Worker to gateway, with its tick | 2.6 | 2.5 | 6.6 | 3.5 |
| Gateway to client, with the generator's tick | 5.2 | 3.3 | 39.6 | **57.1** |
| All | 34.3 | 32.8 | 82.2 | 109 |

- **We wait for about 15 ms on purpose,** ticks included, and the grid is over half of that. Each of the eight hops takes 1.5 to 2.
- **The tail is not the servers'.** The last hop was the longest step of 80% of the slowest changes, above all on one clients' machine that lost a quarter of its time. Its people had a p99 of 146, and the other machines' 50 to 82.
- **Collections are at most a ninth of it.** Of the 353 slowest changes, 16 overlapped one in the generator, 14 in the store, 5 in a gateway and 3 in a worker. The commit and the wait for a round have no tail, so snapshots and trimming add none.
- **One slow follower holds nobody up.** One had 3,062 syncs of over 4 ms, and the commit's p99 was still 10. In `limit-disks.yaml`, no more changes waited while a follower's disk, or the leader's, was held to 50 operations a second.
  With every sync at 140 ms the backlog was steady. At about 550 ms it grew, probably since only 1 MB may be in flight. We left that bound, which keeps a claim from waiting behind writes.
- **A slow gateway holds up its own people,** as far as the code shows: each link has its own queue. In another run two of six lost half of their time, and a third of the people is enough to set the p99, which was 354.

## The grid

3,866 people without media used two workers and six gateways on four shared cores, which is a cell's load on each link. Each variant ran three times in turns. CPU is divided by the clients' own, since the machine's speed varied.
Packets are those between gateways and workers, a second, and some captures failed.

| The grid; the gap between writes | Ack p50, ms | Workers' CPU | The store's | Packets |
| --- | --- | --- | --- | --- |
| 20 ms; 5 | 19.6, 19.9, 23.0 | 0.96, 0.93, 0.95 | 1.30, 1.31, 1.31 | 1,290, 1,296 |
| **10; 5** | 26.7 on a stalled machine, 15.9, 14.8 | 1.06, 1.03, 1.08 | 1.28, 1.53, 1.59 | 1,821, 1,838 |
| 10; 2 | 12.7, 15.4, 18.4 | 1.14, 1.06, 1.04 | 1.53, 1.46, 1.38 | 1,732, 1,796, 1,788 |
| None; 5 | 11.0, 12.5, 9.1 | 1.12, 1.13, 1.18 | 1.51, 1.51, 1.67 | 2,817 |

Each 10 ms of grid costs 5 ms. The second ten saved 45 packets a second on each link, and the first ten save 80, so we kept the first. It costs a worker a tenth of its work for sessions.
With two workers the store's share overstates a cell's, whose leader commits at its full pace more often. A gap of 2 ms saves 1.1 ms for a third more writes, and was not kept.

The next run on separate machines, at 57bda819, had 24 ms at p50 and 46 at p99, from 34 and 77. That is one run each, with other changes and other hosts between them, and the grid accounts for about 5 ms.

## A gateway that restarts stays empty

It fills only as people come and go. So a zone held 40% of one cell's people in place of a third, and each loaded gateway that was left then carried a fifth more.
We played that as a sixth less network in [the rig of bug 4681](bugs/4681-a-crashed-gateways-clients-jammed-the-others.md), three times each.

| The network, as a multiple of the calm rate | Ack p99 when a zone is killed, s | Gap p99, ms |
| --- | --- | --- |
| 4.2, which is an even share on these machines | 0.6, 0.5, 0.8 | 106, 115, 98 |
| 3.5, which is 40% | 4.3, 5.0, 4.5 | 169, 133, 168 |

So it matters to changes where a gateway's network is that close to its limit, and hardly to media. **We did not fix it.** No gateway knows another's clients, so a cure needs the store to collect and announce them, and a rule
for sending healthy clients away. A fifth more headroom does the same. The worst of it, that a full gateway refused joins beside an empty one, [is fixed](bugs/4680-a-full-gateway-refused-joins.md).

## Calm packets

We captured 15 s of 400 people without media, and of 40 in rooms of five with light media. Nobody made a change. These are packets a second for each person, both ways.

| | Without media | With media | What it buys |
| --- | --- | --- | --- |
| RTP | | 207 | |
| Feedback on arrivals | | 13.1 | The estimates of bandwidth |
| Sender and receiver reports | 1.0 | 4.4 | Clocks and loss. Without media, the news that a worker and its gateway are both gone |
| ICE checks to the owner | 0.4 | 0.6 | Consent, and the NAT's mapping |
| Two standbys' checks | 0.26 | 0.26 | A takeover with no gateway |
| The gateway's connection | 0.6 | 1.6 | A ping at each beat, or who talks |

**Nothing was removed.** All but RTP is 9% of a person with media. Without media, a report every 2 s would save a fifth, but released clients take 1.2 s of silence as a reason to ping, which costs three packets.
Apart from people, each of the three workers sent 200 to 275 heartbeats a second to the others.
