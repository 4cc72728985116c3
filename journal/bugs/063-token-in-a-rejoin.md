# 63. One failed token request ended a rejoin

**Found by** a model that tested the SDK.

**Showed as** a call that closed if the application's server was down for a moment, and hung for ever if it did not answer. A new era sends every browser there at once.

**Cause.** The token function was called once, with no time limit.

**Fix.** In a rejoin it is called again with the usual back-off, for two minutes. A call that hangs for 8 s is joined by another and may still win, so a slow sign-in works.

**Test.** `token.test.ts`, and "a rejoin outlasts a failed token request", which fails without it. The probe is `sdk/rejoin-token`.

**Cost.** An application that throws to refuse a rejoin must throw a `LanternError`, or its user waits two minutes.
