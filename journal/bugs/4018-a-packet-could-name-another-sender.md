# 4018: a packet could name another sender

**Found by** a model that read LiveKit's SDKs beside lantern, and tried what it had read on `livekit-client`.

**Showed as** a packet of Eve's that reached Ada's app as Bob's, or with no sender, as those of the app's server do. With a high number in it, Ada then dropped all 30 of Bob's real packets.

**Cause.** A gateway passed RPCs and streams on by copying a packet's unknown fields. Go also files a known field there if it has the wrong wire type, and `livekit-client` goes by a field's number alone.
So a whole packet inside field 1 was read as further fields, behind the true sender's. The fuzz test missed it, since it decoded with Go.

**Fix.** A packet is now built from nothing. It gets the gateway's own fields, and then the contents of one payload whose field is on a list. That is done for the receiver, so it also covers lantern's own clients and the last release's gateways as senders.
The list follows LiveKit's server: packets of speakers are dropped, only an agent sends transcriptions, and an agent speaks for somebody in streams and chat but not in RPCs. A successor also ignores a number beyond the feed in a client's sync.

We did not decode each payload with its own schema. LiveKit keeps adding fields to those, which clients agree on between themselves. A length inside a payload can run past its end in `livekit-client`, so the payload goes last, where that only fails the packet.

**Tests.** `FuzzPacket` now compares bytes, and has the forgery among its seeds. `TestAnAgentSpeaksForSomebodyInStreamsAndNotInRPCs`, `TestOnlyAnAgentsGatewayVouchesForATranscription` and `TestANumberBeyondTheFeedHoldsNoPacketBack` have the rest.

**Cost.** One more copy of a stream's chunk for each receiver. A new kind of payload needs a line in `payloadRules`. Clients' packets of metrics are dropped; LiveKit's server gives them only to holders of a grant that lantern does not have.
