# 1114. A webhook request passed 64 KiB

**Found by** a model that tested an app's use of webhooks.

**Showed as.** With a backlog of joins, requests had up to 65,703 bytes.

**Cause.** A batch counted its events, and not the envelope, the commas or a notice of loss.

**Fix.** It counts them all. One message could pass the limit by itself, once it was escaped or in base64, so a room with `message_webhooks` refuses such a message.

**Test.** `TestNoBatchIsOverTheLimitWithItsEnvelope` and `TestAMessageThatWouldNotFitItsWebhookIsRefused`.

**Cost.** In such a room, LiveKit's clients can send everybody 43 KiB in a packet, and not 64.
