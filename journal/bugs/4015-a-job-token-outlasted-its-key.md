# 4015. A job's token outlasted the key of its agent's server

**Found by** a model that followed up a suspicion about simulated jobs.

**Showed as** an agent's server asking for a simulated job in any room of its prefix, and joining with that token after the operator had removed its key.

**Cause.** A job's token was signed with the cluster's own key, and nothing in it named the key that had asked.

**Fix.** It is signed with the key of the server that takes the job. That also gives it the key's prefix, with no claim. The report proposed a claim that names the key, which older gateways would have ignored.

Any client could also call itself another's second connection. The fix of [bug 4014](4014-roles-came-from-identities.md) ends that.

**Test.** `TestAServerGetsOnlyItsKeysRoomsAndOnlyWhileThatLasts` in `livekit/dispatch` failed before.

**Cost.** None. A bot that has joined has a renewed token, so its call outlasts the key as any other does.
