# 520. The repeat of a keyed call that had got 404 ended the next meeting

**Found by** a model that checked a record of clients' requests, 12 to 19 times in each run under load. It takes no fault in any server.

**Showed as** 404 for a keyed `DELETE` just after the host had ended the meeting, and 200 for its repeat 2 s later, which ended the next one.

**Cause.** An ended log answers with no entry, and a missing log cannot answer at all, so no log had the key. The gateway took any answer for a logged one, and forgot the call. [36](036-keys-lapse-at-the-wrong-time.md) had covered only the 504.

**Fix.** The gateway binds such a call to a life that every meeting follows. The owner is still asked, so a copy that did commit gets its true answer.

**What we did not choose.** Binding it to the ended log's epoch is not enough: a log that was claimed after its end starts the next meeting under that same epoch.
Logging the 404 would serve every gateway, but not a room with no log, and would let callers keep ended logs alive.

**Test.** `TestTheRepeatOfACallThatFoundNoMeetingIsForNoLaterOne` failed before.

**Cost.** A place in the gateway's bounded memory of calls. An app that reused a key after a 404, against the manual, now gets 404 again.

**A case that we missed.** A model that tried to break the fix got 504, 404 and then 200: we had rebound only a call that was not yet bound. Any 404 that no log has now rebinds it, and `TestTheRepeatOfACallThatReachedNoOwnerIsForItsMeeting` expects that.
A third model showed that the change had made that test blind to a binding which a 503 drops, so it has a step for that too.

**Left.** That model also showed 504 between meetings, and then 200 in the next. In an outage the gateway cannot tell a room with no meeting from one that it has not heard of, and binding both to none would give 404 for a running meeting.
It would take the time of the first try in the command, and that of a meeting's start in the state. We did not build that. The first try took no effect and had no verdict, so the call still acts once.
`TestTheRepeatOfACallThatMetAnOutageBetweenMeetingsIsForNoLaterOne` is expected to fail.

**What has no fix.** As in 36, a repeat at another gateway is bound only by `?life=`.
