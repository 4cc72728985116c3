# 4440: a token could skip the packet that was just arriving

**Found by** a model that read the code while it fixed bug 4043.

**Showed as** a token whose position was past a packet that the client had not been sent. A gateway's crash before that packet was delivered would have lost it. It was seen only in a test.

**Cause.** A token took its position from the session, which has counted a feed's events before the call has taken them. A token that was due went out just ahead of the packet's being queued.

**Fix.** The call has a position of its own, which moves once it has taken a feed's events.

**Test.** `TestATokenThatIsSentAsAPacketComesDoesNotSkipThat`.

**Cost.** None.
