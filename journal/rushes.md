# Joins in a rush

## The problem

With 600,000 people, acknowledgements took seconds while 45,000 joined 30 all-hands ([fleet.md](fleet.md)). On one machine, the join p99 was 1.1 to 1.6 s when people with HD video filled
a small fleet, where 0.7 s is their round trips. Joins behind starved gateways seemed to have got slower, too ([room-costs.md](room-costs.md)).

We had the store's leader and each worker print their figures four times a second. There was not one queue, but three, and [a dropped hello](bugs/720-dropped-behind-the-first-check.md) besides.
Unless it says otherwise, each figure is from a 32-core virtual machine that did nothing else.

## 1. All-hands began on one worker

A join costs its worker 2.5 to 3 ms, in a flat profile: a sixth is DTLS, a sixth the owner, a fifth the loop, and most of the rest waking threads. One all-hands that fills in 20 s is thus a fifth of a core, and no trouble.
But a worker could get two of every five rooms that began together. Of ten all-hands on twelve workers, about four began on one, which had 2,865 people when they were moved apart in mid-rush.
That run filled the machine and was void, with an ack p99 of 5 s.

Rooms that begin within 2 s now go to different workers (b4011e4c†), which also needs less state. In virtual time, ten began on ten workers, where they had begun on three.
Eight all-hands of 1,500 then filled in 20 s, beside 5,000 people on 16 workers and 8 gateways. The ack p99 was 35 ms and the join p99 70, in one run. The two runs differ in pace, so they are no before and after.
In the whole fleet one store leader had also lost 40% of its time, and this does nothing for that.

## 2. The store counted newcomers twice

In `real-upgrade.yaml`, 1,423 people join in 3.6 s and leave the fleet at a load of 0.61. At 2.75 s the leader had measured 0.53 and expected 0.28 more, so it stopped the joins.
It took nobody to show in a report until a second after her join. Most show after 0.4 s, so some 250 people were in both figures.

Each row adds to the one before. Cells are the join p99 of every run, in ms, with the scenarios cut short after their joins.

| Change | `real-upgrade` | `real-stolen` |
| --- | --- | --- |
| None | 1,184 | 1,610 |
| Reports say how many people were being sent media (fa26deef†) | 700; 760 | 1,114; 1,245 |
| Traffic counts for no more than the loops spent on it (f8c41c10†). The host was slow in these runs | | 707 with 267 people refused; 4,080 with 27; 1,511 |
| Handshakes are left out of rooms' costs (0b0ecb4d†) | 698; 702; 696 | 1,516; 1,384; 1,286 |
| Commit c2244db, in turns with the last row | 3,195; 3,777; 2,810 | 7,684 with 57 refusals; 3,949; 7,733 with 89 |

The rows ran on different machines, so **only the first change has a gain that these runs show.** The third answers the refusals of the row before it: 400 handshakes a second are a tenth of that fleet, and took its measured load to 0.85.

`real-stolen` still misses 1 s. Its people leave the fleet at 0.63 to 0.75, depending on the machine, and each newcomer to a gallery has 24 cameras make a keyframe for 25 viewers. So for half a second the fleet really is at its limit of 0.8.
Letting the estimate run past the limit would cure that, and would also make every full fleet fuller, which is [bug 632](bugs/632-stolen-time-and-full-links.md). We did not build it, nor quicker reports while joins are held, which we put at 200 ms.

## 3. A starved gateway hardly accepted

The figures that looked like a regression were single runs on three shared cores. Beside c2244db, `gateway-brownout.yaml` has the same join p99: 28.3, 26.9 and 26.8 s for that commit, and 27.8, 26.7 and 27.5 now.
All six runs passed. Those gateways refuse newcomers on purpose until the 35 s are over, since changes go before joins.

With a third of their CPU, gateways did fall short of their own rule. Each had 1,000 dials in its kernel's queue, nearly all from clients whose old connection was only slow, and let in two joins a second where it should accept ten connections.
Accepts paused for 2 s whenever an urgent message had waited 10 ms, which in a starved process is nearly always. And a round that came late made up for none that it had missed.

These are all the runs of `brownout-and-kill` with a third of its people, on five shared cores. The later ones had less media, and the last in each cell of the second column lost 8 to 30% of the time to the host.

| Join p99, s | With the scenario's media | With less |
| --- | --- | --- |
| Commit c2244db | 15.1 | |
| Before | 17.0; 16.7 | 14.7; 19.1 |
| Pause only when urgent messages have waited 150 ms | 11.9 | |
| **Also make up for missed rounds** (93e31825†) | 10.0 | 11.4; 15.2 |
| Also accept every 30 ms in place of 100 | 12.6 | |
| In place of that, serve handshakes as urgent | | 10.1; 12.5 |

The last two were switches in a throwaway build. Quicker accepts let in more redials, which take the CPU that joins need. Urgent handshakes gained a little more, but would let anybody without a token compete with a takeover's routes.
What is left is the redials themselves.

## What a join costs

5,944 people joined two workers within 12 s, through one gateway with TLS, on four shared cores. Less an idle cluster's CPU, the servers spent 3.0 ms on each in two runs, and b198e301's spent 3.0 and 2.8. That is 1.4 for the worker, 1.3 for the gateway and 0.25 for the store. So an earlier 4.8 ms came from another method or machine, and nothing has been gained since.
A third of the worker's part is DTLS, a third of the gateway's is TLS, and a fifth of the gateway's is sends. Nothing else is over a tenth. We left both handshakes alone: P-256 in place of X25519 would save about 0.1 ms by estimate, and dropping ML-KEM about as much, at a price in security.
