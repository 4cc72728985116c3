# 505. One viewer's junk paused all video in her room

**Found by** a model that sent bad packets from a client, in three runs of three.

**Showed as** no video between the other two of a room of three, on a worker that was 13% busy, while a viewer sent 10,000 datagrams of 20 bytes a second. Audio and other rooms were whole.

**Cause.** Every datagram from her address counted toward the room's cap of 3,000 a second for each person. The room then shed video, which stops none of what she sends.

**Fix.** One sender counts toward the cap with her own 3,000 at most. That is above all that her tracks and reports may send. A loop that falls behind still counts everything when it picks an offender.

**Rejected.** Counting only authentic packets, as the finder proposed. She has keys, so she could do the same with valid ones, and her junk would be blamed on no room when a loop is full.

**Test.** In `TestOneSendersFloodDoesNotPutHerRoomOverItsCap` 60% of large tiles and 30% of small ones arrived before, and now at least 99%.

**Cost.** One more count for each datagram that comes in, and a walk over a loop's people four times a second.
