# 1624. With `message_webhooks`, a large LiveKit packet vanishes (open)

**Found by** a model that tested the clients and connectors.

**Showed as** a reliable packet of 50,000 bytes that never arrived, with no event and no line in the log.

**Cause.** Its webhook would be over 64 KiB, so the room rejects it. LiveKit's protocol has no answer to a packet, and the gateway ignored the rejection.

**What was tried.** We had the client join again, which is the only thing that its app would notice. A tester then showed that an app which sends its state after `reconnected` joins again for ever, so we undid that. The gateway now only logs the loss.
Delivering the packet would break the promise that each message is a webhook, or the limit on a webhook's size. A webhook in several pieces is left to try.

**Test.** `TestAPacketThatTheRoomFindsTooLargeIsNotLostInSilence` is expected to fail.
