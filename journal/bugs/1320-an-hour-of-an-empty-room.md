# 1320. A locked meeting recorded an hour of an empty room

**Found by** a model that read the fixes of who gets into a room.

**Showed as** a recording that still ran in the simulation after everybody had left.

**Cause.** [1051](1051-a-breakout-lost-the-lock.md) keeps such a meeting for an hour, and recordings stopped only at its end.

**Fix.** They stop when the meeting would have ended without its lock. An app that sets `empty_timeout` keeps them.

**Test.** `TestALockAloneKeepsNoRecordingGoing` fails without it.

**Cost.** People who come back from a breakout must start it again, as they had to before. One that is started in an empty, locked meeting can still run for the hour.
