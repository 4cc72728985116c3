# 1113. A second TURN allocation on one connection was cut off

**Found by** a model that tested relays.

**Showed as** no answer to a refresh, 2 s after a client had deleted its allocation and made another.

**Cause.** The end of an allocation closed its connection a second later, whatever had happened since.

**Fix.** A new allocation cancels that. Reading pion showed a second way to the same loss: the old allocation's reader deletes whichever allocation its connection has when it wakes. That reader now just ends. We did not provoke that race.

**Cost.** None.

**Test.** `TestAConnectionStaysForASecondAllocation` failed before.
