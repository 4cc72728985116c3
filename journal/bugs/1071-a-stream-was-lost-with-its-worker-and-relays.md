# 1071. WHIP and WHEP sessions that a server's failure ends

**Found by** a model that compared the known issues with the brief. **Three cases are fixed.**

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

## A drain came in the midst of the handshake

**Cause.** DTLS state lived only in the one process, inside a library that cannot export an unfinished handshake.

| Option | Verdict |
| --- | --- |
| The store asks the owner before a drain's claim, and that waits for its handshakes | Every drain gets a further round trip, and a handshake that loses a packet still outlasts the wait |
| The old owner finishes it, and sends the keys on | Relays turn to the successor at once, so the client's flights would have to be passed back |
| **The handoff state takes it along** | Chosen. [Our own handshake](../join-cost.md) is a pure function of a seed and the datagrams received, so those two are the whole state |

**Fix.** The successor repeats the handshake from the seed, and sends only its last step. Three details matter.

- It numbers its records above the old owner's, or the client would drop its last flight as a replay.
- A seed goes only if the old owner has not used the keys. Otherwise only the last flight goes.
- The log may have keys that the old owner never heard had committed. The successor then repeats the handshake only for its last flight, since to log the keys again would use their indexes twice.

**What the test found.** ffmpeg 8.0 sends about one packet a second for ever once it has had any DTLS datagram after its handshake. We repeated a flight after 200 ms, as we did before,
so by that rule any ffmpeg with a longer round trip was hit too. An encoder's last flight now waits a second for its answer.

**Tests.** `TestSessionsOutlastADrainInTheMidstOfTheirHandshakes` stops Chromium and ffmpeg before each flight. With no handshake in the handoff state, all six were lost.
`TestAHandshakeOutlastsAnyLossAndAMoveAtAnyStep` plays every pair of a loss and a move against pion.

## Still open

**A crash in the midst of the handshake,** which lasts two round trips. The client does not repeat its hello once that is answered, so the hello would have to be logged before the answer.
That would be a further commit in each such join, to save a session that has yet to carry any media.

**A restart of most store nodes.** The log may then have lost a claim, whose owner used the next block of a player's indexes. The only safe indexes are under a new SSRC, and a player can be told of none. P4 wins.
`TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore` is still expected to fail.

We later designed a way through a crash that needs no commit. Workers would derive a handshake's seed from their shared key and the session's secret, and a relay would keep the client's flights and play them to a successor.
It was not built. The same flights would then always give the same keys, so a log that had lost those keys in a restore could take them again with fresh indexes, which breaks P4. The seed would have to depend on the store's history too, and that needs a review of its own.
