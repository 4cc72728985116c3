# 3160. Five faults of our own DTLS handshake

**Found by** a model that had not written `media/dtls`, and read it against sections 4.1 and 4.2 of RFC 6347, 7.4.1 of RFC 5246, 4.1 of RFC 5764, and excerpts of 4 and 5 of RFC 7627. The copies of the first two were partly translations.
No release had any of these. None gave wrong keys or let a stranger in.

| Fault | What it cost | Fix | Test |
| --- | --- | --- | --- |
| A refusal sent no alert | A client with the wrong certificate or no common suite waited for its own timeout, and was told no reason. Pion's handshake had sent one | It gets `handshake_failure` | `TestAClientThatIsRefusedIsToldAtOnce` |
| After a drain, the records of epoch 1 were numbered from 0 again | A passive client whose last flight was lost took the repeated `Finished` for a replay. By the timers it would wait 3 s in place of 1, or 7 s after two losses. No nonce protected two messages | Each process has its own range, as it had in epoch 0 | `FuzzNetwork` |
| A datagram that the network had copied counted as a repeat, and was answered | ffmpeg 8.0 would get a flight after it was done, and all but stop sending | Only a record with a new number counts | `TestACopyOfADatagramIsNotAnswered` |
| Late messages of an earlier handshake waited in the window, and were taken for the new one's | The new handshake failed | Whatever came before a flight was sent cannot answer it, and is dropped | `TestWhatIsLeftOfAnEarlierHandshakeDoesNoHarm` |
| A passive client could name a master key identifier that it had not been offered | The handshake would succeed, and no packet decrypt | It is refused | `TestAServerCannotImposeAMasterKeyIdentifier` |

The first fix sent an alert for every error. A second model pointed out that a dead owner's flight, repeated to its successor, would then end a client's handshake for good. So only a mismatch that no new try could cure has one (`TestAFlightThatWasMeantForAnotherOwnerBringsNoAlert`).

**Fuzzing.** `FuzzReceive` and `FuzzNetwork` each ran for 12 minutes on a share of one core, with 700,000 and 340,000 inputs, and found nothing more.

**Left as it is.** The RFCs also want bytes after a message's end, an extension that comes twice and one that was not offered to be refused. We ignore them. The transcript covers all three, so only the peer itself can send them, and refusing could only lose a client that works today.
Flights are never cut up, since each fits in 1,200 bytes. The last flight is repeated with the same record numbers, which is harmless because it is one datagram.

**Against other stacks.** A throwaway rig ran OpenSSL in both roles and GnuTLS as the client, with RSA and P-256 certificates and datagrams of 256 to 1,200 bytes. A tenth of the datagrams were lost, a tenth came twice, all were up to 20 ms late, and the handshake moved after one in eight.
All 480 handshakes agreed their keys. So did 120 before the fixes, so that rig shows none of the five.
