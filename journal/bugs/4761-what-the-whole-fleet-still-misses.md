# 4761. What the whole fleet still misses (open)

**Found by** [the whole fleet](../where-the-time-goes.md#the-tables-before-and-after) on 420 machines, at 216067f1. About half of the gaps in its largest incidents came with a core that lost time. These did not.

| Showed as | When | What we know |
| --- | --- | --- |
| 1,209 people of a drained room of 1,500 had gaps of up to 229 ms | As the zone froze | Such a room takes 140 to 190 ms to nominate, after its handoff state. One cell showed 206 with no other fault |
| 245 people without media had gaps of up to 322 ms, in six rooms of one worker | 13 s into the zone's loss | Probably planned moves, which begin again 10 s after it |
| 149, 97 and 86 people with video had gaps of 300 to 580 ms, on three workers | Within 8 s of the zone's return | Not traced. Its workers wake as zombies, and then become standbys again |
| Five joins to large rooms were refused: "this room has its share of the gateway's connections" | 11 to 15 s into the zone's loss | The refusal is true, and says to use another gateway. Very probably [bug 4820](4820-dials-at-a-frozen-zone-used-up-a-joins-tries.md), which is fixed |
| A change took 128 ms at p99 outside faults | All along | One cell takes 46 to 79 on good hosts. [Its slowest hop](../hops.md) is the last, into a machine that loses time |

Only the servers' warnings were kept from that run, so the moves cannot be read from their logs.

**No fix was tried for the other rows, and none has a marked test,** since each has shown only on many machines.
