# 2660, 2661. Two faults that simulated LiveKit clients found

## 2660: a successor's skip releases a later packet

**Found by** the seeded test of a call, in 5 of 60 seeds, all with loss. It has not been seen in a real browser.

**Shows as** one reliable packet that a client never gets, after her gateway has crashed.

**Cause.** The network loses a packet for her, the next one arrives, and the gateway dies before it has repeated the first. Its successor cannot know that one's TSNs, so it skips the stream's SSNs by a FORWARD TSN.
RFC 3758 then has her SCTP deliver what had waited. Her SDK notes that packet's number, and takes the lost one for a copy when the successor sends it.
dcSCTP drops what a skip passes, so Chromium and the native SDKs are safe. usrsctp, which Firefox 140 has, follows the RFC. So does pion, but the Go SDK misses such packets anyway.

| Remedy | Against |
| --- | --- |
| Leave the old stream, and open another channel | With one peer connection `livekit-client` ignores a channel that the server opens |
| Let no message become whole before the last is acknowledged | One message in a round trip |
| Send the lost one with no number | It would come out of order, and nothing says which ones she has had |
| Have her join again if her first SACK has gaps | That loses more |

None of those was built. For a while the owner [sent her last datagrams once more](1160-a-stopping-gateway-lost-packets.md) before the skip, so that it took a second loss.

**Fix.** The successor finishes what the crashed gateway had begun, under the same TSNs and SSNs, and only then leaps. Her SCTP drops the chunks that it has had, so this is exact for any stack, and needs nothing of her SDK.
The packets are in her feed. What the successor lacked was their places, since lossy packets take TSNs too. Each datagram now tells the owner those: where the first open packet begins, the runs of packets and of other TSNs, and a checksum of the packets.
Her token has the same description, for when it is newer than the last datagram. If the successor would encode a packet differently, the checksum differs, and it leaps at once as before.

| Other ways | Against |
| --- | --- |
| The successor decrypts the owner's copies of her datagrams | The owner would keep up to a whole window of 256 KB for each client |
| Repeat the packets with their old SSNs under new TSNs | As we remember their code, usrsctp aborts at an SSN that it has delivered, and pion delivers a waiting one twice |
| Send the owner only each new packet's place | A datagram that a full link drops would leave a hole in its list |

**Results.** Real clients got 20 packets of 2.5 KB a second, while three gateways were killed in turn nine times. From 0.4 s before each kill until 1.5 s after it, 40% of the data channels' datagrams were dropped. Old and new builds ran side by side, three times.

| Packets lost of about 1,310 | Before | After |
| --- | --- | --- |
| The Go SDK, one peer connection | 1, 1, 1 | 0, 0, 0 |
| The Go SDK, two | 2, 2, 3 | 0, 0, 0 |
| Firefox 140 | 0, 0, 0 | 0, 0, 0 |

None came twice, and nobody joined again. The loss in Firefox has still been seen only in the model.

**Cost.** From 10 to 40 bytes for each datagram between gateway and worker, and 2 more for each run of lossy packets between open reliable ones. No lossy packet is sent while 127 such runs are open.
A successor leaps one round trip later if any packet was open. The owner no longer keeps up to 38 KB for each client.

**What failed.** The seeded test lost a packet in one seed of 300: after a handover, packets that she had acknowledged were taken for open, and the description then did not begin at the first of those.
It repeated one in two seeds of 1,500. In the one that we could play again, a call was handed over between her leap and the step that would have noted it.
Our first run with real clients dropped datagrams as they left, and Firefox's connection then failed with either build. It did not once they were dropped as they arrived.

**Tests.** `TestACrashDuringARetransmissionCostsUsrsctpNoPacket` was marked, and its owner now recalls her last datagram. The seeded test also plays usrsctp and the Go SDK, and `datachannel.TestAClientGetsEachMessageOnceThroughLossAndCrashes` plays pion. Each fails without the repeats.

**Left.** If the owner crashes with the gateway, only her token's description remains, which is too old once she is sent lossy packets. That is [bug 4522](4522-packets-come-twice-if-the-worker-crashes-too.md).

## 2661: a planned stop made a joiner join again

**Found by** `lantern sim`, with people who come and go through an upgrade of the gateways.

**Cause.** A call cannot move during its first handshake, and a stopping gateway sent any such client away at once.

**Fix.** It lets the handshake end first. The test is `TestAStoppingGatewayLetsAHandshakeEnd`.
