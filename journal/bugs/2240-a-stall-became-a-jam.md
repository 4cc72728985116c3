# 2240. A stall became a lasting jam

**Found by** a model that tested the fleet, with a queue that counts packets in front of all clients or all gateways.

**Showed as** 7,000 to 47,000 dials by 3,940 people after a stall of one second, up to 290 rooms moved, and a queue that was still full after 25 s, at three times the needed capacity.

**Cause.** Eight reactions to lateness each added packets. [jams.md](../jams.md) has them, their cures, the runs and the price. That also ends the redials of [bug 82](082-redials-in-a-jam.md).

**Tests.** `allowance_test.go` in `gateway`, `jam_test.go` in `client`, `TestAStandbyRepeatsItsRoutineCheckSeldom`, `TestAJamInFrontOfEveryWorkerMovesNoRoomAndNoStandby`, and their likes in the SDK.
`TestARequestThatMeetsTheStartOfAJamAddsNoDial` has lost its mark. One case of `TestAPongThatCouldWaitIsDueAsSoonAsTheClientNeedsItsGateway` demanded the opposite, and now holds a request behind a frozen gateway to 1.5 s.

## One room could fill a gateway

That was left of [bug 1088](1088-junk-counted-as-load.md). A room now takes no newcomer once it holds four times as many connections as are free, and no resume from sixteen times. So one room gets four fifths of an empty gateway, and a small room is refused only when next to nothing is left.
A fixed share would have refused a large room on an idle gateway. Closing one of its connections for each newcomer would have let strangers end calls.
`TestOneRoomsPeopleCannotFillAGateway` now lets people be refused, and `TestIdleSocketsKeepNobodyOutAndEndNoCall` fills its gateway from many rooms.
