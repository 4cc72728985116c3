# 4622. Large rooms moved without need, and together

**Found by** the whole fleet's run, whose largest incidents were moves of rooms of 1,000 to 1,500 people, many of them for balance. Its logs are gone, so a model read the code for ways to that, and reproduced three.

| Cause | Fix |
| --- | --- |
| Two rooms of 500 or more on one worker were always parted, as after a takeover, however much space it had. In a crash they go to their own standbys anyway | Only a room that is still filling is parted from another. The rest is left to balance |
| Balance took a larger room whenever the small ones had not yet rested, which is just after a takeover or a refill | It waits for them, unless the worker is avoided or about to refuse joins |
| Only the destination's host had a pace. Rooms of 1,500 left the workers of one host 120 ms apart | A large room occupies the host that it leaves, too. They are now 380 ms apart |

**Cost.** A worker can keep two large rooms, and its crash then hits both. A host with three rooms of 1,500 drains in 760 ms where it took 260.

**Tests.** In `placement`: `TestLargeRoomsThatATakeoverHasBroughtTogetherStayWhileThereIsSpace`, `TestNoLargeRoomMovesToEvenOutAFleetWhileSmallOnesCould` and `TestTheLargeRoomsOfOneHostLeaveItInTurn`.
