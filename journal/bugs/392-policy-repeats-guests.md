# 392. Each change of policy decided every guest's join again

**Found by** reading, by a model that tested what a client can cost.

**Showed as** a new `WaitingRoom` message to every guest for each change, up to 20 times a second. Each cost the owner a search of all guests, for which nobody was charged.

**Cause.** Any policy gave all held joins another turn.

**Fix.** It gives one only to those whom it does not make wait. They get in or are refused, so none has a second.

**Test.** `TestAChangeOfPolicyDoesNotDisturbTheGuestsWhoMustStillWait` failed before. It was not run on real processes.

**Cost.** None.
