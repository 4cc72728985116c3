# 631. Placement guessed rooms' costs from head counts

**Found by** a model that operated a cluster as an adopter would, and by three tests that were marked as expected to fail.

| Showed as | Cause | Test, and what it saw before the fix |
| --- | --- | --- |
| Joins refused beside two idle workers | Workers that had crashed young got no rooms for balance, however full the others were | `TestNoJoinIsRefusedBesideWorkersThatAreOnlyAvoided`: one worker had six rooms of six, and refused joins |
| Eleven of twelve rooms moved to an added worker | A few heavy people were projected as a small share of the seats, so each move seemed to change nothing | `TestAnAddedWorkerGetsItsShareOfAFewHeavyRooms`: 11 of 12 |
| The fleet's load hid a scale-in for five minutes | The metric was admission's figure, which lets missing workers use the reserve | `TestTheFleetsLoadShowsAScaleInAtOnce`: 0.48 for 0.72 |
| One peak in a rush got a room refused | The last report was used without smoothing | `TestOnePeakInARushGetsNoRoomRefused` |
| A crash in a held rush let too many in | Repeated joins were never held, and the load dipped | `TestACrashDuringAHeldRushKeepsTheReserve`, with `TestJoinsAndRepeatsComeInAtTheStoresRateForAsLongAsThatHolds` for the worker's side |
| A takeover overloaded a healthy worker beside a sick one | Light and heavy rooms looked alike | `TestATakeoverInAMixedFleetOverloadsNoHealthyWorker` |

**Fix.** [One estimate of cost, and one back-off](../room-costs.md).

**On real processes,** the adopter's first script ended with loads of 83%, 17% and 1%, where it had 99%, 1% and 1%. The next person got in, and `lantern workers` showed `crashed (33 s)`.
In the other, five rooms of twelve moved, and none in the next 90 s.
