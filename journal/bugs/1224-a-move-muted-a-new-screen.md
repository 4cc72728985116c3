# 1224. A move muted a new screen

**Found by** a model that tested moves between rooms.

**Showed as** a screen that came up muted in a breakout, because a host had stopped an earlier one in the class.

**Cause.** Every pass listed the sources that others had stopped, which is meant for a client that has missed that.

**Fix.** A session that has had its whole feed gets a pass with only what an ordinary leave would keep.

**Test.** `TestAMoveMutesNothingThatHerClientKnowsWasStopped` fails without it.

**Cost.** Somebody who was offline at the move still gets the whole list.
