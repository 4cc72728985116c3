# 2660, 2661. Two faults that simulated LiveKit clients found (2660 is open)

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

None was built. The owner now [sends her last datagrams once more](1160-a-stopping-gateway-lost-packets.md) before the skip, so it takes a second loss. Firefox 140 missed nothing in 6 crashes behind 30% loss, with that or without.
The marked test is `TestACrashDuringARetransmissionCostsUsrsctpNoPacket`.

## 2661: a planned stop made a joiner join again

**Found by** `lantern sim`, with people who come and go through an upgrade of the gateways.

**Cause.** A call cannot move during its first handshake, and a stopping gateway sent any such client away at once.

**Fix.** It lets the handshake end first. The test is `TestAStoppingGatewayLetsAHandshakeEnd`.
