# 1071. WHIP and WHEP sessions that a server's failure ends

**Found by** a model that compared the known issues with the brief. **Two cases are fixed.**

## A stream was lost with its worker and every relay

**Cause.** A relay learns a client's address from its ICE check, or from the owner's announcements. ffmpeg and GStreamer send no checks once connected, so with both gone nobody knew whose packets those were.

**Fix.** From version 5, checkpoints keep the address at which a relay sees a standard client. A successor announces it while it seeks the client. A relay uses it only if it knows of no other, and the worker still sends nothing there until fresh SRTP has come.

**Cost.** 22 bytes in such a client's checkpoints. The log now holds its IP address.

**Tests.** `TestSuccessorsKnowWhereARelaySawAStandardClient` and `TestANewRelayFindsAClientWhereTheLogHasIt`.

## A handoff came between the answer and the handshake

**Cause.** The answer names a certificate, and each worker had its own.

**Fix.** All workers show such clients one certificate, which each derives from the key that they share. That key already seals every SRTP key, so nobody new is trusted, and the certificate changes with it.
A successor waits 10 s for the handshake, where it put the client out after 3. Other clients still get each worker's own certificate, which no change of keys disturbs.

**Tests.** `TestAnEncoderOutlastsAMoveBeforeItsHandshake` has lost its mark, and also compares the certificates. `TestASessionOutlastsACrashBeforeItsHandshake` plays it on real processes.

## Still open

**A handoff in the midst of the handshake,** which lasts two round trips. DTLS state lives only in the one process. A drain could wait for it only before its claim, which the store makes without asking the owner.

**A restart of most store nodes.** The log may then have lost a claim, whose owner used the next block of a player's indexes. The only safe indexes are under a new SSRC, and a player can be told of none. P4 wins.
`TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` is still expected to fail.
