# 1103. A guest was told `lost` when her meeting ended

**Found by** a model that tested the SDK and the Go client as an app uses them.

**Showed as.** With no fault, a guest's call closed as `lost` when the host ended the meeting, or when her other tab got in. That reason invites an app to connect again. In Go, her error wrapped no reason at all.

**Cause.** A participant learns the reason from her feed. A guest has no feed, and the error that closed her connection had only a text. The SDK filled the hole with `lost`.

**Fix.** The error now says `ended` or `replaced`, as it already said `lost`. Both clients pass on what it says, and the SDK invents nothing: if the server gives no reason, as one of the last release does, there is none.

**Tests.** `TestAGuestIsToldWhyHerWaitIsOver` in `seeded`, `TestAGuestLearnsWhyHerWaitIsOver` in `client`, and "a guest whose wait is over is told" in the SDK. The fix costs nothing.
