# 245. A rejoin without the microphone grant ended the SDK's track

**Found by** a model that read both clients.

**Showed as** a publication that had stopped, and an `error` event, when the token for a rejoin had `microphone: false`. The Go client keeps such a track, muted, as the room does for somebody who loses the grant.

**Fix.** A microphone or camera that the room had accepted before is published again muted if it is refused as forbidden.

**Test.** "a rejoin with a token that forbids the microphone keeps it, muted", in `publishing.test.ts`, failed before.

**Cost.** If the token has no `publish` either, the publication stops one request later, and its track is left disabled.
