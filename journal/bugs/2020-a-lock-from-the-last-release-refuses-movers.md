# 2020: a lock that the last release saved turns movers away

**Found by** a model that tested the upgrade, and reproduced by one that worked on rooms.

**How it showed.** Release 9f26f971 saved a locked room. After the upgrade, 4 of 4 late movers were refused there, though a move should pass a lock.

**The cause** is thought to be that such a saved room has no timeline, so its lock cannot be dated against the move.

**The bug is open, and has no test.** One change fixed this and bug 1685 on a real upgrade. It adds stored fields that nobody else had tried to break, so it was not merged.
