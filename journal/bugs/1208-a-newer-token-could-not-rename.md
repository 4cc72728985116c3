# 1208. A newer LiveKit token could not change a name

**Found by** a model that tested LiveKit's clients.

**Showed as** a name from `UpdateParticipant` that outlasted a newer token with another one.

**Cause.** That name is an attribute, which gives way only to a token that signs its key. No token did.

**Fix.** A token with a name signs that key, with no value.

**Test.** `TestATokenWithANameSignsTheKeyThatWouldReplaceIt` fails without it.

**Cost.** None.
