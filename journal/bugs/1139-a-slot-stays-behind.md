# 1139. A tile froze when it changed from a late publisher

**Found by** the benchmark of standard clients, and left open as [bug 661](661-a-leap-after-a-late-publisher.md).

**Cause.** A slot's timestamps follow the time of capture. From a late source to a punctual one they leapt ahead by the difference, and Chromium held the new frames back for about as long.

**Fix.** A video slot that would leap by over 200 ms now goes straight on, and so stays behind the room's clock. Sender reports already told viewers of any such skew. The slot then makes up 10 ms each second.
It must catch up, since a crash's successor starts on the room's clock, and that would be the same leap. Being behind needs nothing from the log, because a successor's timestamps are then all the more surely higher.

We also weighed stamping a late source by its arrival. The log would then keep its lateness as a lead, and a successor would leap by that.

We delayed one Chromium's uplink in a call, and had a viewer with one slot change from it to a punctual one. Each figure is from one run, and includes the wait for a keyframe.

| Added delay | Longest time without a picture, before | After |
| --- | --- | --- |
| 500 ms | 756 ms | 445 ms |
| 900 ms | 1,135 ms | 207 ms |
| 1,300 ms | 380 ms | 351 ms |

The last row shows no freeze even before the fix. That publisher's own queue grew too, so the worker had probably taken its delay for a jump of its clock.

**Test.** `TestASwitchAwayFromALatePublisherMakesNoLeapInTime` has lost its mark. It now also follows the slot through a drain, until it has caught up.

**Cost.** While it catches up, for three minutes at most, a slot that can resume is logged once a second. A crash in that time still makes the rest of the leap, as does a crash while the late publisher is shown.

**Not tried.** The same row of the list had tiles that a download pauses. That is [still open](633-shared-and-policed-links.md).
