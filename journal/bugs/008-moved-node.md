# 8. Workers and gateways never followed a store node to a new address

**Found by** a model that followed the runbook.

**Showed as** no change being acknowledged once two nodes had been replaced at new addresses and the third was killed, though the store had a leader.

**Cause.** The store tells its clients where every node is. They ignored that for any name that an address in `--store` had ever given. Reading the code showed a second case:
a process that started with a dead address in `--store` learnt nothing, since that address might have been the missing node under another spelling.

**Fix.** An address stands for its node only until a dial fails. Each node's list is kept and looked at again at that moment, since the news usually comes first, and only once.

**Test.** `TestANodeIsFollowedToANewAddress` has both cases, and both failed before. The probe `operator/two_new_addresses` was wrong, and is right.

**Cost.** A node that is down, and that the flags and the store spell differently, is dialled twice.
