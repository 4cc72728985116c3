# 246. The first version's SDK does not follow grants, or a mute in a rejoin's feed

**Found by** a model that tested released clients on today's servers. **It is open.**

**Shows as** tiles that stay dead after `subscribe` is taken and given back. In one run, a microphone that the room muted right after a rejoin was shown as live, and was not heard.

**Cause.** That SDK reads no `granted` event, so it believes that it has the slots which the room has cleared. The second was not traced: it seems to learn its track's id only after the `muted` event.

**Why it stays.** Both mistakes are in a released client, and the second version's SDK has neither. The room has cleared slots since the second version, and later clients rely on that.
No test is marked, since the repository's tests do not build that SDK.
