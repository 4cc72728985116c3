# 1232. A long outage lost a move

**Found by** a model that tested moves between rooms.

**Showed as** calls that ended after a stop of every server for 310 s. Their people had been moved just before, and had not yet heard.

**Cause.** A kept pass lapsed by the room's clock, which runs on in an outage.

**Fix.** Passes lapse by an entry, and the owner counts the last 30 s before it only while it has the store. The log stays until then.

**Test.** `TestATransferTokenOutlastsALongOutage` fails without it.

**Cost.** One more entry for each move, and a pass may be kept for 30 s longer.
