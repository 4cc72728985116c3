# 4441: the Rust SDK lost its ICE restart, or joined again at its next resume

**Found by** a model that played bug 4324 with `rtc-node`, before the renewal of keys was released.

**Showed as** 15 s with no sound and then a rejoin, at each of four renewals of keys with no relay, even with no messages. Once that was mended, the renewal after a good one was sometimes a rejoin.

**Cause.** Right after the resume the gateway asked for an offer, since her SSRCs had changed. The SDK made one, and restarted ICE with that still open. By the gateway's trace it then took the first answer, with the dead worker's address, for the restart's: no datagram came again.
The gateway also asked for the resume twice, for the new address and for the new keys. By its source, the SDK takes a second request for the failure of its resume, and remembers that.

**A wrong guess:** that the handshake had begun on the dead path, since the first answer had the new fingerprint. Keeping the old one there changed nothing.

**Fix.** After a resume, a client with one peer connection is asked for no offer until it has restarted ICE, or for 3 s. A request to resume is not repeated within a second.

**Tests.** `TestAClientIsAskedForNoOfferWhileItIsAboutToRestartICE` and `TestTwoReasonsToResumeAreOneRequest`.

**Cost.** A track that appears during a resume waits for her restart, which she makes at once.
