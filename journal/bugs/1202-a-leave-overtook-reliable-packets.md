# 1202. A LiveKit client's leave overtook its reliable packets

**Found by** a model that tested LiveKit's clients.

**Showed as** a page that sent five packets and disconnected, of which nobody got any.

**Cause.** Packets are read one commit at a time, and the leave comes by the WebSocket. It ended the call with the rest unread.

**Fix.** A leave closes the data channels, and the call ends once what they had received has committed.

**Test.** `TestAnAssociationThatEndsDeliversWhatHadArrived` fails without the wait for the readers.

**Cost.** She stays in the roster until then, for at most the 20 s that a call lasts without a socket.

**What else was considered.** Keeping several packets under way would shorten the backlog, but not remove it.
