# 604 to 606: a restored log gives out numbers again

**Found by** probes on real processes, which restored every store disk while all servers were down. The README had each as a known issue.

| Bug | What happened |
| --- | --- |
| 604 | Ada reloaded after the copy and slept. After the restore the app removed her, and the store changed its leader. Her laptop woke and came back by itself |
| 605 | Her laptop's meeting was lost. She joined on her phone, and the laptop woke and threw the phone out |
| 606 | Webhook ids fell, with no `events.lost` |

**Cause.** The restored log went on from its own last epoch and id. So a lost stay could outrank one that came after the restore. A late era tried to date the two by a time that only one leader remembered.
With no witness there was no era, and so no notice.

**Fix.** [Generations](../generations.md). Every comparison of logs moves epochs past any that were lost, and is announced. A client joins again by itself only if the log has its stay.

| Symptom | Test |
| --- | --- |
| A removal, an end or a phone is passed by a stay that was lost | `TestSomebodyWhomARestoreLostStaysOut`, for three kinds of loss and eleven things that can follow |
| A lost guest waits for a later meeting | `TestAGuestWhomARestoreLostWaitsForNoLaterMeeting` |
| A sleeper passes an end that an era lost | `TestAMeetingWhoseEndWasLostIsNotTakenUpAgain`, `TestANewEraRecoversASleeperOnlyIfNothingSurvived` |
| Ids fall, or the loss is not announced | `TestEpochsAfterARestoreOutrankThoseThatWereLost`, `TestALossThatOnlyAResumeShowsIsAnnounced` |
| A second comparison drops an era that was owed | `TestASecondComparisonKeepsTheEraThatLostDisksCalledFor`. The stamp now remembers which comparison began the era |
| The reason is told | `TestARestoreThatNobodyDeclaresEndsOnlyThoseWhomTheLogLacks` |

**Declaring a restore.** `recover --new-era` needed `--gone`, and refuses a store that has a quorum. Restored nodes have one within milliseconds of the last one's start, so the command must come first.
It tells the nodes that run, and they pass that on in their status, since the last node may be the one to lead. A store of one node leaves no time for that.

**Cost.** See the design's entry. The four probes are right, including the one which checks that a power cut costs no gap, handshake or rejoin.
