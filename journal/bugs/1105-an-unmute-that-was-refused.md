# 1105. `setMuted(false)` resolved though the room refused it

**Found by** a model that tested the SDK as an app uses it.

**Showed as.** Somebody without the camera grant picked a larger camera and unmuted. The promise resolved, and the track stayed muted.

**Cause.** A track that must be published anew carries its unmute in the `publish`. The SDK answered that refusal by muting, and kept no record of it. During a rejoin the promise did not even wait, since there was no room to ask.

**Fix.** Both refusals now go through one function. An unmute during a rejoin waits for the next room's answer, and fails with `gone` if the publication stops first. In Go an unmute is always a request of its own.

**Tests.** The two on unmutes in `test/devices.test.ts`. The fix costs nothing.
