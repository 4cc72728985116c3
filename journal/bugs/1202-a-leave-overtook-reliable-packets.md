# 1202. A LiveKit client's leave overtook its reliable packets

**Found by** a model that tested LiveKit's clients.

**Showed as** a page that sent five packets and disconnected, of which nobody got any.

**Cause.** Packets are read one commit at a time, and the leave comes by the WebSocket. It ended the call with the rest unread.

**Fix.** After a leave the data channels are read until the client closes them, or for 250 ms. The call ends once all that they had received has committed.

**Test.** `TestAnAssociationThatEndsDeliversWhatHadArrived` fails without the wait for the readers, and `TestACallOutlastsItsClientsLeaveWhileItReads` without the rest.

**Cost.** She stays in the roster until then, for at most the 20 s that a call lasts without a socket.

**What else was considered.** Our first fix closed the channels at the leave. Packets come by way of the worker, so the leave still overtook them: Chromium lost its last ones in 6 of 16 tries, and in none of 16 with the wait. Keeping several packets under way would shorten the backlog, but not remove it.
