# 1203. A LiveKit client that missed its move undid it

**Found by** a model that tested LiveKit's clients.

**Showed as** somebody who was back in the room that she had been moved out of, after her WebSocket had been down for a second.

**Cause.** Her pass was sent once, and the room would give it again only for the old secret, which had gone with her call.

**Fix.** A join that continues the moved stay, with a good token, is answered with the pass.

**Test.** `TestAJoinThatContinuesAMovedSessionGetsItsTransferToken` fails without it.

**Cost.** None.
