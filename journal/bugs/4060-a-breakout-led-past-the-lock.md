# 4060: on the meeting page, a breakout led past the main room's lock

**Found by** a model that used the page of `lantern dev` as a new user would.

**Showed as** two ways in. A stranger who typed a breakout's title became its host, and was then called back into the locked main room, as a host. And somebody who was removed in a breakout, or lost a grant there, joined the main room again as if nothing had happened.

**Cause.** To the cluster a breakout is an ordinary room, with its own door and removals, and a move passes a lock. The app's server must tie the rooms together, and that of `lantern dev` did not.

**Fix.** It signs no token for a breakout's name. The token with which a reloaded page returns to a breakout has the grant `wait`, so only somebody who has been moved there gets in.
After a removal or a change of grants in a breakout, the host's page has the server repeat that in the main room. The server reads the decision from the breakout, and trusts no caller. The manual now tells apps to do the same.

**Left.** If the host's page is closed in the milliseconds between the two calls, the decision holds only in the breakout.

**Test.** "a breakout leads no stranger past the lock, and what a host decides there holds in the main room", in `sdk/js/test/breakouts.test.ts`, failed without the fix.

**Cost.** `lantern dev` no longer opens a room whose name ends in " group 1" to " group 3".
