# 35. A 429 under an `Idempotency-Key` was repeated for good

**Found by** a model that tested the admin API.

**Showed as** a retry loop that never ended, in an idle room.

**Cause.** The refusal is logged, so that every copy of the command shares its fate, and it was remembered under the key.

**Fix.** Each keyed call has a random attempt id too. A refusal that asks for another try is logged under that. Leaving it out of the log would have let a delayed copy commit after its 429.

**Test.** `TestAKeyIsFreeAfterARefusalThatAsksForAnotherTry`. `api/busy-key` was wrong, and is right.

**Cost.** Nine bytes in a command.
