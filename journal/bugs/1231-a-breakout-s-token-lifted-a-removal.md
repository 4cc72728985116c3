# 1231. A token for a breakout lifted a removal from the class

**Found by** a model that tested moves between rooms.

**Showed as** a removed pupil back in a locked class, after she had reloaded in a breakout and everybody was moved back.

**Cause.** The class judged her pass by the date of her token, which had been signed for the breakout.

**Fix.** While a removal holds, a pass counts only for somebody who has since come back to that meeting with a token.

**Test.** `TestATokenForAnotherRoomLiftsNoRemoval` fails without it.

**Cost.** To move somebody into a room that she was removed from, lift the removal first.
