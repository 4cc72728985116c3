# 2020: a lock that the last release saved turns movers away

**Found by** a model that tested the upgrade, and reproduced by one that worked on rooms.

**How it showed.** Release 9f26f971 saved a locked room. After the upgrade, 4 of 4 late movers were refused there, though a move should pass a lock.

**The cause** is thought to be that such a saved room has no timeline, so its lock cannot be dated against the move.

**Fix.** [Invitations](../invitations.md) open a door without any date, so the timeline is no longer read. `TestAMovePassesALockThatHasNoDate` saves a lock as that release did.
