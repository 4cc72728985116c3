# 31. A message found a hidden participant, and tokens were read loosely

**Found by** a model that tested the admin API, and a model that checked the code against the RFCs.

**Showed as** an acknowledgement for a recorder's id where an unused one got `NOT_FOUND`; and a token for another audience, or with `"ADMIN"`, that was accepted.

**Cause.** Messages had a check of their own for the recipient. `aud` was never read, and `encoding/json` matches names in any case.

**Fix.** One function says whom an actor can reach. An `aud` must name `lantern`. Claims in another case are the app's own, and are ignored. But to ignore `Room` would turn a room's admin token into the cluster's, and `Microphone: false` into a live microphone, so those are refused.

**Test.** `TestAMessageDoesNotFindAHiddenParticipant`, `TestATokenForAnotherAudienceIsRefused`, `TestClaimNamesMatchExactly`. `api/hidden-found` was wrong, and is right.

**Cost.** A participant cannot answer a hidden bot in private. A token is parsed three times. A gap in the ids still suggests that somebody has joined unseen.
