# 1161. The audit's newer excuses had only been read

**Found by** a model that read [the last check](../last-check.md). Another, which had written none of them, gave these verdicts, by the rule of [bug 1150](1150-checkers-that-were-eased.md).

All nine stay. The evidence is from doctored records and made-up timelines. No server was broken on purpose for these.

| Excuse | Why it is allowed | What is still caught |
| --- | --- | --- |
| A newcomer's media waits 3 s if her owner loses the store with two others | Keys must commit before any packet, and she had no media to interrupt | `TestANewcomerWaitsOnlyWhileHerKeysCannotCommit` has five cases that get no excuse |
| Keys wear out 15 moves after any comparison of logs | They have no indexes left. The same change withdrew the excuse from drains | `TestKeysWearOutOnlyAtTheDocumentedLimits` |
| A store node that starts beside a hindered one is back later | Until it has caught up, it cannot vouch for the log | `TestOnlyAHindranceInTheStorePutsOffANodesReturn` |
| So is one that was stopped, and returns on an old or empty disk | The design counts that as a lost node | `TestAStoppedNodeIsBackAtOnceOnlyWithItsOwnDisk`, and the record with a handshake in a rolling restart |
| Somebody who makes new keys need not return without a gateway | A handshake needs signalling, and she is still held to 2 s | The records with needless handshakes |
| A claim that nobody heard of may be made again after a comparison | It takes nothing from anybody, and the leap is judged by itself | `TestOnlyAClaimThatNobodyHeardOfMayBeMadeAgainAfterAComparison` |
| A hole at a drain, if the worker was hindered while the stream was silent | The audit itself may have dropped that packet | It had no test. `TestAHoleAtADrainIsExcusedOnlyIfTheWorkerWasHinderedMeanwhile` is new |
| A route without keys may come from a later owner than the one that dropped them | The claim that dropped them needs the same reason as before | The record in which dropped keys return with lower SSRCs. The missed epoch itself was only read |
| `startOfMeeting` lets the first webhook be for a later position than 1 | A log now begins before its meeting | Three new records, in which `room.started` is lost, comes twice or has the wrong position. One that is only signed again passes |

**Not done.** The edits to tests in ef9e2dcd†, f433b529† and 658def15† were not checked, since those commits were squashed into e52f985b and cannot be told apart there.
Nor were the manual's three new limits, the fleet's fixes, the new shedding, or the audit with encryption.
