# 4821. Nothing bounded the sum of a gateway's unfinished input

**Found by** reading, when [one room's share of a gateway](../one-copy-of-events.md) was bounded on the way out.

**Cause.** Each message, join and request had a limit in bytes. Nothing limited how many could be unfinished at once, and some take far more memory than their bytes.

| What was kept | For each | Fix |
| --- | --- | --- |
| A message that has begun to arrive | 1 MiB from LiveKit's clients, and 64 KiB from ours | One of over 8 KiB first reserves its whole size from 128 MiB. A room gets no more than is still free. The others are not read meanwhile |
| The buffer of a large message, behind the first byte of the next | The same | That byte is copied out |
| A join of 30,000 empty tracks, while it waits, or in a beacon whose body never ends | Several MiB | A decoded join may take 32 KiB. A beacon is read whole before it is decoded |
| A request that waits for its room | 64 times its bytes | It counts by what it decodes to |
| LiveKit's hello, which comes compressed | 1 MiB while the join waits, and its texts for the whole call | It reserves its size too, or gets 503. A call keeps 4 KiB of it |
| Headers that never end, from anybody | 64 KiB, and twenty times that if they are short | Strangers have 4 KiB each and 16 MiB beyond that in all. The oldest large request is then closed |

**Why a message waits, and is not cut off.** When a gateway crashes, all of a room's LiveKit clients send their long offers at once, and none has done wrong. To stop reading once some sum is reached would
deadlock, since no message could end. With a reservation every message that is being read can end, and it has 30 s to do so.

**Tests.** `intake_test.go` in `gateway` and `gateway/socket`, and `rtc.TestALargeHelloIsRefusedWhileItsRoomHasItsShareOfTheGatewaysMemory`.

**Cost.** Each request is walked once more, to count its fields. A message that comes in several frames reserves the largest size that it could have, so 64 of LiveKit's can be under way in one room.

## Under a hard cap

A gateway had two cores, a `GOMEMLIMIT` of 1,843 MiB, and a limit of 2 GiB on its data segment (`ulimit -d`), at which the kernel refuses memory and Go ends the process. That is no cgroup: it counts all that was ever mapped, and leaves out sockets' buffers, which we read every 3 s.
A call of two in another room made 50 changes a second. The large room's clients, two workers and the store shared two more cores. Each case was played once, for 15 s. Those with a star ran while the machine was very busy, on 8483dcc5, and the others on 34ba8a6c.

| A room of 3,000 is offered, each second | Gateway and sockets, MiB | The call's p99, ms | The slowest of three refusals of one more person, ms |
| --- | --- | --- | --- |
| 9,000 messages of one byte | 114 + 40 | 31 | 33 |
| 100 messages of 16,000 bytes | 418 + 61 | 31 | 27 |
| The same, to lines of 32 KB/s | 417 + 107 | 31 | 15 |
| 300 attributes of 4,000 bytes | 416 + 132 | 32 | 36 |
| 15,000 private messages, of which a fifth got `LIMIT` | 66 + 0 | 88 | 21 |
| 30,000 lossy messages of 1,000 bytes | 71 + 0 | 25 | 14 |
| 100 messages, where everybody has 4,000 bytes of attributes* | 92 + 0 | 49 | 14, of one |

In the three cases of large events, about 2,000 clients were cut off for not reading, as the limits say. They had too little CPU or line for that feed. On the busy machine one refusal took 7 s, measured in the starved clients' own process.

| Unfinished input | 3064c14f | Gateway and sockets, MiB | The call's p99, ms |
| --- | --- | --- | --- |
| 3,000 of LiveKit's clients each send all but a byte of 1 MiB* | Died, with 2,000 | 1,018 + 365 | 79 |
| 300 hellos a second that each unpack to 1 MiB* | Died | 512 + 3 | **926** |
| 3,000 beacons with 20,000 tracks, which never end* | Died | 106 + 2 | 113 |
| 3,000 requests with 60 KB of short headers, which never end* | Died | 994 + 131 | **1,198** |
| 8,000 connections each send all but a byte of 65,000 | Not played | 352 + 338 | 19 |
| 3,000 joins with 200 tracks | Not played | 167 + 0 | 20 |

**Left.** The two slow cases are work that is done before a connection has a room, and so outside the rooms' turns. We did not play them again on a quiet machine, or try a fix.
We did not play the limits on tracks, guests or the admin API, nor several limits at once. What a LiveKit call keeps of its offers is bounded only for each call.
