# 1082. Refused changes to idle rooms filled the disks

**Found by** a model that tested the doors of rooms.

**Showed as.** In the worst shortage, 3,000 changes of metadata were all refused, and the shard then ran out of disk.

**Cause.** The store woke a saved room for any call, so that it could be deleted. The new log copied the settings, and its deletion wrote them again.

**Fix.** A gateway says what the wake is for. A store that sheds refuses those that can wait, and from the second level of shortage it paces the rest, so that their copies take at most the spare space in 30 s.
Refusing metadata alone would have left locks to fill the disks in the same way. We did not make the renewal cheaper, since that needs a new stored format.

**Test.** `TestAStoreThatIsAllButFullWakesFewSavedRooms`.

**Cost.** Deleting thousands of large rooms from nearly full disks takes some minutes, and gets 503s on the way.
