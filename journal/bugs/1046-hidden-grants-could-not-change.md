# 1046. A hidden viewer's grants could not be taken away

**Found by** a model that tested an app's backend.

**Showed as** 400 for an app that wanted to stop a hidden viewer's messages.

**Cause.** The event of such a change went to everybody, and would have revealed her, so the change was refused.

**Fix.** The event has `unlisted_identity`, and goes only to her and to holders of the full feed. A LiveKit client is told her new permission too.

**Test.** `TestAHiddenViewersGrantsCanBeTakenUnannounced` fails without it.

**Cost.** It waits for room version 5, since an older worker would send the event to everybody.
