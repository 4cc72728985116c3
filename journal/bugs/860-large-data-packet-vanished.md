# 860. A large data packet from LiveKit's Go SDK vanished

**Showed as.** `PublishDataPacket` returned nil for a packet of over 16,352 bytes, and nobody received it.

**Cause.** The gateway stated that limit in its SDP. pion refuses a larger message with an error, and `server-sdk-go` 2.20.0 throws that error away. Nothing reached the gateway, so it could not even log the loss.

**Fix.** A room now takes packets of up to 64 KiB from a data channel, which is what WebRTC assumes of a peer that states no limit. They are ordinary messages, so our own clients get them too, and the room's budget in bytes a second is unchanged.
The Go SDK is told of no limit. So it sends a still larger packet, and the gateway logs that and has the client join again. The SDK has no other way to show a failure to its app.

That uncovered a second silent loss. A message that is larger than SCTP's receive window never becomes whole, and pion waits for its end for ever, while our probes in the other direction are still acknowledged.
The gateway now reads the window in its own acknowledgements. If that stays closed for half a second while every reader waits, the association ends.

| Other ways | Why not |
| --- | --- |
| Split a packet into messages of 16 KiB | Our own clients would get pieces, and a rejoin could lose some of them |
| Raise the limit for every client | A client's WebSocket frame is limited to 64 KiB with its envelope, and our own clients get a clear refusal |

**Test.** `TestALargePacketArrivesOrEndsTheCall` sends 65,400, 70,000 and 1,000,000 bytes from the real SDK. It fails against the earlier build.
