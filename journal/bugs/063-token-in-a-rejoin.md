# 63. One failed token request ended a rejoin

**Found by** a model that tested the SDK.

**Showed as** a call that closed if the application's server was down for a moment, and hung for ever if it did not answer. A new era sends every browser there at once.

**Cause.** The token function was called once, with no time limit.

**Fix.** In a rejoin it is called again with the usual back-off, for two minutes. A call that hangs for 8 s is joined by another and may still win, so a slow sign-in works.

**Test.** `token.test.ts`, and "a rejoin outlasts a failed token request", which fails without it. The probe is `sdk/rejoin-token`.

**Cost.** An application that throws to refuse a rejoin must throw a `LanternError`, or its user waits two minutes.

## A token that aged behind dead gateways

A model that tested the clients had a Go `Join` end with an expired token, and `RefreshToken` was never asked. Only a join that had been *sent* twice counted as old, and failed dials send none. The SDK had the same rule.
Both now also ask again if the token was got over 5 s ago. Counting failed dials would have retried a wrong token for ever beside one dead gateway.
`TestAJoinWhoseTokenAgedBehindDeadGatewaysAsksForAnother` and "a join whose token aged behind dead gateways is begun again" failed before.
