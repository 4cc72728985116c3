# 157. An old gateway's repeat of `POST /rooms` set the policy again

**Found by** a model that tested upgrades on real processes. The fix of [33](033-making-a-room-was-four-steps.md) caused it.

**Showed as** a lock that was undone, when the first try had gone to an upgraded gateway and the repeat to one of the second version.

**Cause.** That version sends the policy and the rest as two commands, each with an id from the key. The new single command used only the second id.

**Fix.** It has the policy's id, and carries the other. A new owner remembers both in one append. An older one answers with the policy, and the gateway then sends the rest under the second id.
With no metadata the rest is an empty change of policy, since an empty command could start another meeting.

**Tests.** `TestAKeyedRoomIsMadeUnderTheIdsOfTheSecondVersion` and `TestAnOlderGatewaysRepeatOfMakingARoomChangesNothing` fail without it.

**A wrong turn.** The owner at first looked up only the policy's id, so a key that had made a room without a policy could be used again with one. Another model showed that on real processes
(`TestAKeyThatMadeARoomWithoutAPolicyTakesNoneLater`).

**Cost.** A repeat takes two commands. On an older owner, a keyed call with no metadata shows its policy twice in the feed.
