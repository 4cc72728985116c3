# 1670. A refused data packet made a LiveKit client join again

**Found by** a model that tested the first fix of bug 1624, in f2e41a45.

**Showed as** a new join after one lossy packet of 50 kB in a room with `message_webhooks`. An app that sent a large packet after each reconnect looped.

**Cause.** That fix forced a new join to tell the client of its loss.

**Fix.** Commit a88fcf11 took that out, and the finder's script then saw no new join. **Cost.** Bug 1624 was open again, until webhooks could go in pieces.
