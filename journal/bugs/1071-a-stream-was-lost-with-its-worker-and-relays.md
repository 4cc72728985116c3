# 1071. WHIP and WHEP sessions that a server's failure ends

**Found by** a model that compared the known issues with the brief. **One of three cases is fixed.**

## A stream was lost with its worker and every relay

**Cause.** A relay learns a client's address from its ICE check, or from the owner's announcements. ffmpeg and GStreamer send no checks once connected, so with both gone nobody knew whose packets those were.

**Fix.** From version 5, checkpoints keep the address at which a relay sees a standard client. A successor announces it while it seeks the client. A relay uses it only if it knows of no other, and the worker still sends nothing there until fresh SRTP has come.

**Cost.** 22 bytes in such a client's checkpoints. The log now holds its IP address.

**Tests.** `TestSuccessorsKnowWhereARelaySawAStandardClient` and `TestANewRelayFindsAClientWhereTheLogHasIt`.

## Still open

**A handoff during the handshake.** The answer names one worker's certificate, and DTLS state lives only in that process. A shared certificate would help only until the client's first flight has been answered. We did not try it. `TestAnEncoderOutlastsAMoveBeforeItsHandshake` is marked as expected to fail.

**A restart of most store nodes.** The log may then have lost a claim, whose owner used the next block of a player's indexes. The only safe indexes are under a new SSRC, and a player can be told of none. P4 wins.
`TestAPlayerKeepsItsSessionThroughANewHistoryOfTheStore` is still expected to fail.
