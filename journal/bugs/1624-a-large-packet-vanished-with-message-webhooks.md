# 1624. With `message_webhooks`, a large LiveKit packet vanished

**Found by** a model that tested the clients and connectors.

**Showed as** a reliable packet of 50,000 bytes that never arrived, with no event and no line in the log.

**Cause.** Its webhook would be over 64 KiB, so the room rejects it. LiveKit's protocol has no answer to a packet, and the gateway ignored the rejection.

**What was tried.** We had the client join again, which is the only thing that its app would notice. A tester then showed that an app which sends its state after `reconnected` joins again for ever, so we undid that.

**Fix.** The room takes the message, and its webhook goes in pieces, so a request still has at most 64 KiB. The last piece has the event's id, and the others have ids just below it. An app that follows the manual therefore skips neither a piece nor an `events.lost` for the rest.
The room now limits only the topic. The gateway puts a topic that is over that limit inside the data.

**Test.** `TestALargeMessageComesInPiecesWithRisingIDs` and `TestWebhooksForMessagesCostALiveKitClientNoPacket`. The finder's script now gets all three packets.
They replace a marked test that scripted the room's rejection, which no longer happens.

**Cost.** A new field, `piece`. An app that keeps such large messages must join them.
