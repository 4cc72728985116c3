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
