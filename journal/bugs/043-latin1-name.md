# 43. A name that was not UTF-8 got healthy workers failed

**Found by** reading. A model that tested the admin API showed it on real processes.

**Showed as** a 504 for `DELETE …/participants/Jos%E9`, while another room's client attached anew five times. With one gateway, workers were failed in turn.

**Cause.** The name went unchecked into a protobuf string, which then did not marshal. A link took that for its own failure and closed. The gateway
reported the worker lost, and repeated the call to the next owner.

**Fix.** The admin API refuses a path or parameter that is not UTF-8. A link drops and logs a message that cannot be encoded, and stays open, so the
next such mistake costs only its caller.

**A wrong guess.** We expected such a `--name`, `--host` or `--zone` to break the `Hello`, and our first check never fired. The flags' parser
has turned the bytes into U+FFFD by then. So the harm was that two names could become one, and that character is now refused.

**Test.** `TestAdminCalls` (a name that is not UTF-8), `TestAMessageThatCannotBeEncodedCostsNoOtherItsLink` and `TestAWorkerThatNobodyCouldReachDoesNotStart`.
The probe `api/k19-latin1` now gets 400 twice, and the other room's slowest change took 22 ms in place of 3.7 s.

**Cost.** None.
