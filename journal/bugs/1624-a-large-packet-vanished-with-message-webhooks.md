# 1624. With `message_webhooks`, a large LiveKit packet vanished in silence

**Found by** a model that tested the clients and connectors.

**Showed as** a reliable packet of 50,000 bytes that never arrived, with no event and no line in the log.

**Cause.** Its webhook would be over 64 KiB, so the room rejects it. LiveKit's protocol has no answer to a packet, and the gateway ignored the rejection.

**Fix.** The gateway logs it, and has the client join again, as for any packet that is too large. It first lets the other packets commit. The manual states the limit. The packet is still not delivered: that would break the promise that each message is a webhook, or the limit on a webhook's size.

**Tests.** `TestAPacketThatTheRoomFindsTooLargeIsNotLostInSilence`. The finder's script wants the packet, and so still fails.

**Cost.** Such a packet costs its sender a rejoin.
