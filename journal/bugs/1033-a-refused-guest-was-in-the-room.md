# 1033. A WHIP guest got 403, and was in the room

**Found by** a model that tested who gets into a room.

**Showed as** encoders that were told that nobody had admitted them, and were in the roster. Each had been admitted in the last moments of its 45 s.

**Cause.** At its deadline the gateway refused by itself, though the room might already have let the guest in.

**Fix.** It sends the guest's leave, and the room decides. She gets 403 if that commits, 201 if her join came first, and 504 if neither is known after 5 s. LiveKit's clients wait through the same code.

**Test.** `TestOnlyTheRoomRefusesAGuestWhoseTimeIsUp` fails without it. It replaces a test that expected the gateway's own refusal.

**Cost.** The 403 takes one commit longer. An encoder that offers again joins the end of the waiting list.
