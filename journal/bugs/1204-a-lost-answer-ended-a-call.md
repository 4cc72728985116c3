# 1204. One lost answer ended a LiveKit client's call

**Found by** a model that tested LiveKit's clients.

**Showed as** "the identity has joined on another connection" for a second attempt to join again, when the first one's answer had been lost.

**Cause.** A stay gives way to its own client's next attempt only if it has made no request. The gateway makes one for the offer in the URL before the client has heard anything.

**Fix.** For such a client only its keys show that it had the answer.

**Test.** `TestAGatewaysOwnRequestDoesNotShowThatItsClientHadAnAnswer` fails without it.

**Cost.** None.
