# 59. A guest waited in no list, and could not leave

**Found by** a model that recorded a cluster under faults, and one that tested the Go client.

**Showed as** 7 of 300 guests who had been told to wait, and whom no moderator saw. And `Leave` in the waiting room never returned.

**Cause.** A join counted as held only after a commit, and a tick in between could drop its guest. `Leave` is a request, which a guest cannot make.

**Fix.** A join marks its guest as seen at once, and one that is held when its guest is dropped is decided again. A guest's `leave` is passed to the owner, which takes her off the list unless she waits on another page.
The client ends at the answer, or after a second without one, as under an older gateway.

The first fix only hung up. The probe showed her still listed, for the 5 s that a guest may be without a connection.

**Tests.** `TestAGuestWhoComesBackAsSheIsDroppedIsListedAgain`, `TestAGuestLeavesTheListWithHerLastPage`, `TestAGuestsLeaveReachesTheOwner` and `TestAGuestCanLeave` fail without it. The probes `record/lost-guest` and `client/guest-leave` were wrong and are right.

**Cost.** None.

**Later.** The Go client acknowledged her `Leave` after that second, or at any close, though she might just have been let in. Without a final answer it is now undecided, and the client still ends
(`TestAGuestsLeaveIsNotAcknowledgedWithoutAnAnswer` failed before).
