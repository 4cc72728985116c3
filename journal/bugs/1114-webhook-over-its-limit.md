# 1114. A webhook request passed 64 KiB

**Found by** a model that tested an app's use of webhooks.

**Showed as.** With a backlog of joins, requests had up to 65,703 bytes.

**Cause.** A batch counted its events, and not the envelope, the commas or a notice of loss.

**Fix.** It counts them all.

**Test.** `TestNoBatchIsOverTheLimitWithItsEnvelope`.

**Cost.** None.
