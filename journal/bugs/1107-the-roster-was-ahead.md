# 1107. Go's roster was ahead of the event in hand

**Found by** a model that tested the Go client as an app uses it.

**Showed as.** A bot that looked up a message's sender from `OnEvent` did not find her, if she had left straight afterwards.

**Cause.** A whole feed is applied under the client's lock, and its callbacks run afterwards.

**Fix.** `Roster` reads a second copy, which each event reaches just before its callback. `Wait` returns at that same point, or a program would not find its own change in the roster.
Running callbacks between the events would have needed no copy, but would release the lock in the middle of the epoch gate's work. The SDK already went one event at a time.

**Cost.** One more pointer for each participant and track, unless `SkipRoster` is set.

**Tests.** `TestTheRosterIsAsOfTheEventThatIsBeingGiven` shows the bug. `TestTheRosterShowsAChangeOnceItsWaitIsOver` guards what the fix could have broken.
