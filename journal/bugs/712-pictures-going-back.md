# 712. Pictures and their ids went back after a crash

## An older picture

**Showed as** 5 pictures that were older than one before, in 12 kills at 720p, for browsers with no standby. One possible cause was fixed at the time, and that was [not checked](../fetching.md#mistakes).

**The check.** `test/standby.measure.ts` played 16 such kills for a Chromium viewer and 16 for a Firefox, on four busy cores. Commit 9f26f971 showed no older picture, and neither did 7f17558e†.

**The rest of its kind.** That fix covered only a slot that had resumed. But after any crash a publisher's top layer can be 300 ms behind its smallest, so a slot that had started on the small one could change to a keyframe that it had passed.
For 3 s after a crash no slot now starts from a keyframe that is older than what it has sent. That needs the layers' times to be comparable. Each was dated by its first packet, which had waited in the pacer, so all now start from the log's clock.

**Test.** `TestAfterACrashAViewerStartsOnTheFirstWholeKeyframeAndNeverGoesBack`.

**That rule then froze viewers.** One who could not decode her resumed layer was refused every keyframe of a layer that ran a frame late, until the 3 s were over.
A viewer who has asked for a keyframe is now exempt (`TestAViewerWhoCannotResumeTakesTheKeyframeOfALayerThatIsAlwaysLate`). Two audits had shown freezes of 2.5 to 2.9 s after a kill. Their records were lost, so that this was their cause is inferred.

[810](810-the-same-instant-twice.md) has since replaced that rule, its exemption and the first of those tests.

**What is left.** A change of layers with no crash has no such rule, since a layer that is always late could then never be reached.

## An older picture id

**Found by** `make audit SEED=3917741027`, under P5: a picture id stepped by -1,918 on the wire, across the second of two crashes that were 400 ms apart. The client dropped those frames, as their tag was wrong.

**Cause.** A slot that starts on a keyframe after a crash skips its ids far ahead. The log still had the first owner's numbers, and the second successor resumed under those.

**Fix.** Logged numbers serve only the first crash since they were logged, which the slot's floor tells. A slot that has resumed, or waits to, logs none, since it may yet skip. So a second crash within 3.5 s takes a keyframe.

**Test.** `TestLoggedNumbersServeOnlyOneCrash` saw a step of -1,417.
