# 624. The manual named a comment as the key, and a full fleet refused people in silence

**The key.** `docs/api.md` said to sign with the first line of `token.keys`, which is a comment. It now says what a comment is, and shows the line of code that the example uses.

**The silent refusal.** The runbook says that `join refused` tells why somebody did not get in. Only a room's owner wrote that line, and only for final refusals, since the others come in floods.
So `FULL` left no trace, and neither did anything that the gateway or the store decided before an owner was asked.

Adding a line at each place that refuses would have missed the next one. Every refusal passes through the gateway's `client.End`, so the line is now written there, and the owner's is gone.
Final refusals are all logged, as before. Those that may pass share a limit of 100 lines a second. The line moved from the workers' logs to the gateways'. The runbook's query reads both.
`TestARefusedJoinLeavesALogLine` failed before the change.
