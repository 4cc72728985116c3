# 621. An unused RTX block, a still canvas, and five small things

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| Audio slots, and every slot of a client without RTX, moved to a new SSRC at the sixth crash | Each crash moves the RTX block on by 6,144, and nobody reports on a stream that is never sent | Such a stream no longer counts as running out. The block stays in the log, so old logs and workers agree | `TestAnRTXBlockThatIsNeverUsedMovesNoSlotToANewSSRC` |
| A still WebGL canvas that was published muted was black | [The only copy](240-black-slide-after-unmute.md) is the track's last frame | That frame is taken once, when the track is handed over, if it has the canvas's size | "is shown at the unmute" |
| A token that expired in a short wait ended the join | Clients guessed from the wait whether it could have expired | The first refusal always gets a new token | `TestAJoinThatOutlastsItsTokenInAShortWaitAsksForAnother`, and one in `presence.test.ts` |
| Speech after a pause was dated early | The slot gave up its lead in the pause, and the next sender report said so up to a second later | The client sees that timestamps moved less than its clock, and takes that much off the lead | `TestSpeechAfterAPauseIsNotDatedByTheLeadThatASlotHasDropped` |
| Repaired frames shared a timestamp after a flush of over a second | Each late frame took the middle of what was left, so twelve used up 33 ms | Each gets its share, by its picture id or its index | `TestOverASecondOfRepairedFramesKeepTimestampsOfTheirOwn` |
| A talker who stopped at the instant of a crash was reported as a gap | A listener cannot tell her from one who is slow to return | The successor can, and says in `Talkers` when every open microphone has been back for 500 ms | `TestATalkerWhoStopsAtTheInstantOfACrashIsNoGap` |

**A wrong guess.** [474](474-repairs-under-one-timestamp.md) blamed the shared timestamps on too few ticks below a segment's ceiling. We gave it more, and 28 of 40 frames still failed.
They began at the thirteenth of the hole, whatever its length, which pointed at the halving.

**The canvas.** 240 rejected the track's last frame, since a capture with a frame rate can skip the last drawing. That still holds for what was drawn before the SDK had the track.
But it is the frame that publishing the track unmuted would have sent, and all that is drawn afterwards is seen by the SDK's own capture.

**Costs.** A token function is called twice for a bad token. After a pause a frame can be dated late by the network's jitter, until the next report.
A pause of under 1 to 2 s at a crash still counts as a gap, and so does any while somebody with an open microphone has yet to return.

**Not fixed.** An SDK from before c2244db stops its audio clock during a mute, and may need a handshake if it mutes or unmutes within 0.6 s of a crash.
[Its packets are then the same bytes, at the same times, as a replay](048-unmute-after-a-crash.md), so a worker that took them would take replays too. Later SDKs keep the clock running.
`TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` is still expected to fail.
