# 4640: a large room's nominations held up every other room

**Found by** a model that captured the packets of a takeover of 1,500 people.

**Showed as** a gap of 195 ms for the calls that the successor already had, on an idle machine.

**Cause.** A room has no more partitions than its worker has loops, so with one loop all 1,500 were in one. One command nominated them all, and a command cannot be interrupted.
The loop read nothing for 75 ms or more. The answers waited unread too, so a third of the nominations were sent again.

**Fix.** A partition nominates 48 people at a time, and other rooms have their turns in between. No nomination is repeated until everybody in the partition has had one. Somebody who checks the worker while she waits is nominated at once.

**Test.** `plane.TestALargeRoomsTakeoverHoldsUpNoOtherRoom`, in virtual time. The other room's frame waited 139 ms, and now waits 6.
