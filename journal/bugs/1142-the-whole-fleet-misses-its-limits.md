# 1142. The whole fleet misses its limits

**Found by** the runs of [600,000 people](../fleet.md).

**Showed as** gaps of over 200 ms in drains and with no fault, slow acknowledgements, and joins that waited for 11 s in a rush.

**What was mended** is what one machine shows: [a rush of new rooms](1131-a-rush-of-new-rooms.md), [a standby that stalled](1086-a-standby-stalled-on-a-heavy-room.md),
[a forgotten reserve](1080-a-new-leader-forgot-the-reserve.md) and [rooms that moved for stolen time](1141-stolen-cpu.md).

**Still open.** The fleet has not been run since, so we claim nothing about its figures. No test on one machine can stand for it.
