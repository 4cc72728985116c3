# 1350. The return from a breakout erased her own attribute

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** a hand that she had raised in a breakout, and was down in the class.

**Cause.** The fix of [1200](1200-a-rejoin-locked-her-own-attribute.md) dropped a deletion once she set the key, so nothing in her pass opposed the class's older ruling.

**Fix.** The ruling stays, marked as imposing nothing.

**Test.** `TestAHandThatSheRaisedInABreakoutStaysUp` fails without it.

**Cost.** None.
