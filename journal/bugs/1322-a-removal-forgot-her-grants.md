# 1322. A removal forgot the grants of her token

**Found by** a soak that checks every event against a model of the manual.

**Showed as** ten `granted` events with no grants in them. Such a change also held against her next token, whatever that said.

**Cause.** A record keeps the token's grants either by themselves or inside its changes, and a removal drops the changes.

**Fix.** A removal keeps them.

**Test.** `TestARemovalDoesNotForgetTheGrantsOfHerToken` fails without it.

**Cost.** None.
