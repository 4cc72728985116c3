# 2961. Four causes of long gaps after a crash

**Found by** [a trace of the slowest people](../slowest-percent.md).

| Showed as | Cause | Fix | Test that failed before |
| --- | --- | --- | --- |
| Round trips of 99, 299 and 400 ms, for people who were 68 and 225 ms away. Every retry was late, and good keyframes were refused as old | A standby with no rooms of its own looks at its port every 100 ms | It stays awake while it awaits a first answer | `TestAStandbyWithNoRoomsTimesARoundTripTruly` |
| A tile came back, and then stood still for 630 to 860 ms | It had started on a larger layer's keyframe. That layer was only lingering, and the successor had the publisher stop it | After a crash a slot starts on a larger layer only if some slot wants that | `TestAfterACrashNoViewerStartsOnALayerThatIsAboutToBeStopped` |
| Gaps of 900 ms for distant people who had just joined | Her first check of the standby crossed the news of the crash. Media started on that path, while she restarted ICE on another and missed her keyframes | Such a check is answered with a nomination, and media waits for her answer or her restart | `TestMediaDoesNotStartAtACheckThatWasMeantForTheStandby` |
| Gaps of 600 ms on Wi-Fi | A burst took all of a publisher's first keyframes. The request for them waited behind a repeated request for a keyframe. When they came, they were refused as from before her turn to the successor | The first request counts. The turn is put at three quarters of the round trip | `TestAKeyframeThatIsLostWholeAfterACrashIsFetchedAndShown` |

**The last fix narrows a margin** of [bug 810](810-the-same-instant-twice.md). A keyframe that is sent again counted as new from 10 ms after the measured round trip. But that has jitter in it, and the keyframe that answers the successor is due as soon as the least round trip allows.
A keyframe from the last quarter may have gone to an owner that is only cut off. To be shown twice, it must also have passed the viewer's gate well after the successor's first flight, which shuts that owner out. A lost nomination already left the same opening.
