# 206. A message under a retired key invited a removed person back

**Found by** a model that read the code.

**Showed as** `REJOIN` for somebody who was removed while away, in the simulation, if she had yet to read a private message whose key was retired since. Her client would fetch a fresh token, which lifts a removal.

**Cause.** The end of her feed was sent as anybody's is, and one that cannot be opened means "join again".

**Fix.** Her feed stops there, and she is told that she is out.

**Test.** `TestAMessageUnderARetiredKeyInvitesNobodyBackWhoWasRemoved` fails without it.

**Cost.** None.
