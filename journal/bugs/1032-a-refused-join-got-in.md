# 1032. A join that was refused for good got in by a late copy

**Found by** a model that tested who gets into a room. The case of a retired key was a known issue.

**Showed as** a page that had been told `GONE` for waiting on too many others, and was in the roster once a paused gateway woke.

**Cause.** The waiting room hung up without logging the refusal, there and after a denial. A gateway that cannot verify a repeat's token also refuses by itself.

**Fix.** The waiting room hands such joins back to the reception, which logs the refusal first. A connection that is only an older copy of a join that still waits is told to resume.
The gateway's answer now has `undecided`. The Go client's error wraps `ErrUndecided`, and the SDK's has a field of that name.

**Test.** `TestAGuestWhoIsTurnedAwayDoesNotGetInByALateCopy` fails without it. `TestAJoinThatMayCommitIsNotRefusedForItsRetiredKey` has lost its mark, and now reads the new field in place of the code.

**Cost.** A denied guest hears of it one commit later. After a key is retired the earlier try can still get in: the answer is now true, and the ghost remains until it times out.

**What else was considered.** Shutting that try out would let somebody with no valid token write to a room's log. Answering `RESUME` would leave a client with a bad token trying for ever.

**Still open.** The test for a retired key is looser than its name. The join still ends as `UNAUTHENTICATED`, its earlier try may still get in, and clients of the last release ignore `undecided`.
