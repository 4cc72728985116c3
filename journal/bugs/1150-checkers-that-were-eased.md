# 1150. Checkers and scenarios that were eased after failing runs

**Found by** a model that read the history. Another, which had written none of the changes, gave these verdicts.

An easing stays only if the brief or the design allows what it excuses, and a planted fault is still caught. "Read" means that nothing was run for it.

| Easing | Verdict | Evidence |
| --- | --- | --- |
| The test of a closed Firefox tab was skipped (7cf670fa) | Already restored | It passed in one run, with no mark |
| Admission's test made a room every 200 ms, not 20 (05919394) | Already restored | `TestARushOfNewRoomsLeavesSpaceForTheMeetingsToGrow` passes at the old pace, with no mark |
| `real-stolen` got a fourth worker (bae132d9) | Stays. The design keeps a host in reserve, so three workers were right to refuse people. Its figures say nothing of a full fleet | Read. It needs 16 cores |
| A first picture has its own limit (7c5fa215) | Stays. The brief limits interruptions, and no server can shorten the round trips | Planted waits of 200 ms, and of 360 ms from far away, are caught. So is a later gap |
| Simulated keyframes are smaller (f37d3eef) | Stays, since they follow recordings of browsers. Figures from the two simulators cannot be compared | Read. `TestAPacedCameraSendsLikeTheHardestRecording` holds the model to them |
| Sound under `loss_burst` could stop for 2 s (f37d3eef) | **Narrowed** to 300 ms and two of the longest bursts | A drain that silenced a talker for 1.9 s had passed. With bursts of 40 ms, 500 ms now fails |
| Behind a thin uplink, video has no limit and sound has 2 s (f37d3eef) | Too wide, and [since narrowed](2208-checks-that-blamed-the-wrong-thing.md) | With a limit of 2 s on video, a run with no fault fails: [bug 1540](1540-a-falling-uplink-freezes-video.md) |
| A screen's frames may be 5 s old, and its first has 4 s more (82a7543a) | Stays. That is the publisher's own time to send a page | A frame that comes 350 ms after it has left is caught. A server's delay within the 4 s would not be |
| `steal` excuses refusals for overload (f37d3eef) | Stays. The design lets a process that is behind refuse, with the true reason | Read. It shares the rule of `throttle`, whose planted refusals are caught |
| `steal` allowed gaps of 2 s (f37d3eef) | **Narrowed** to 300 ms and the longest stop, for rooms that do not move | A gap of 430 ms under stops of 80 ms had passed, and now fails. Small real runs pass, with 138 ms at most on paths with no loss |
| `steal` excuses declaring a worker failed (f37d3eef) | Too wide, since slow is not dead, and [since narrowed](2208-checks-that-blamed-the-wrong-thing.md) | Read. The product does it: `TestAWorkerIsNotFailedForItsFirstShortStall` is expected to fail |
| Without gateways, three quarters of the paired streams must return (5bcc0fb3) | Stays. A missing standby may cost time, and all are still held to 2 s | The record in which media waits for the gateways is caught |
| That rule was off for 10 s after any outage (82016a4e) | **Narrowed** to outages of about 2 s or more, as in the worker | `TestOnlyALongOutageMakesLaterTakeoversNeedSignalling` failed before. A small audit with two outages passes |
| Keys may be dropped after 15 moves (167aa9ce) | Stays. The other choice is to use an index twice | `TestKeysWearOutOnlyAtTheDocumentedLimits`, and the records with needless handshakes |
| A resumed stream may go back a second on the wire (34f5bfb9) | Stays. The design says so | Records with sound played twice, or stamped earlier, are caught. Drains keep the old rule for the wire |
| An epoch may leap once after most nodes restart (6240d626) | Stays. The brief asks only that epochs rise | `TestAnEpochLeapsOnlyOnceAfterMostStoreNodesRestart` |
| A client may be ended as `lost` (2166c666) | Stays. A log lacks a stay only after a loss beyond a minority | Only its description was read |
| Outside soaks accept `events.lost` for all rooms at any time (d3119203) | **Too wide,** and not changed, since they are kept elsewhere | Read. The gateway's webhook tests and the growth audit check for that notice |
| They accept any earlier value at a meeting's start (c8a06cc3) | **Too wide,** since that hides a lost change. Not changed either | We made a meeting keep stale metadata, and `TestRandomSchedulesOfSavedRooms` failed |
| They accept messages from before the roster (d3119203) | Stays. The judge demands exactly those since the join | Read |
| The tests of `store/member` run alone (7cf670fa) | Stays. No assertion changed. They say nothing of a starved machine | Read |

[Bug 1153](1153-probes-that-guard-nothing.md) has the five probes that were left failing.
