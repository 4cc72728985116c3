# 260. A rush was told `FULL` in a fleet that had room

**Found by** a model that read the fix of [81](081-admission-overshoots.md).

**Showed as** refused joins when 300 listeners who cost nothing came to 300 people with video, at a load of 0.45 against the limit of 0.8.

**Cause.** In a rush the load is projected in proportion to the head count, and that guess was given as an answer. Each refusal then kept the worker's slow reopening going.

**Fix.** The guess only holds joins in the workers' queues. They come in at a pace that lets the store stop them again, and are refused if the real load reaches the limit. A repeat is not held, since it may have committed.
No better projection would do: nothing says what people cost before they are in.

With no bound, joins in `full-fleet-kill` took up to 28 s at p99. One that has waited for 4 s is now told that too many are joining (`TestAHoldThatGoesOnIsAnsweredWithinSeconds`).

**Test.** `TestARushOfCheapPeopleIsNeverRefused` failed before. `TestAHeldRushWaitsAndIsRefusedOnlyOnceTheFleetIsFull` and `TestARushIsPacedUntilItsLastJoinAndHoldsUpNoRepeat` are for the worker.

**Cost.** A join that will be refused in the end waits some seconds for that. `Full` has a new field, and an older worker refuses where it should hold.

**The review,** on real processes, saw 300 listeners get in with no refusal in 8 s, where 233 were refused over 27 s before. A rush with audio overshot to 0.80, and to 0.90 before.
It still saw refusals in a steeper rush, and suspected that second projection. That now only holds joins too (`TestPeopleWhomNoWorkerHasReportedGetNobodyRefused` failed before).

**Later,** a model that tested the fix brought 150 viewers to ten cameras at a load of 0.59, and the last waited 22 s: each was still taken to cost the mean. From its third second a rush is now projected by what its people
have been seen to cost, except just after a failure. `TestARushThatHasShownItselfCheapIsHeldNoLonger` took 15 s before, and takes 6. On real processes the last waited 7 s, and 34 were told once to try again.

**New rooms** still got `FULL` in those first seconds, two of nine, from a load that was projected by up to half. It is now projected no further than the worker's last report, which only makes up for the smoothing.
`TestANewRoomThatFitsIsMadeAtTheStartOfARush` failed before. Joins are held by the whole projection as before, so the reserve is no smaller.
With no projection at all, a rush of new rooms would have taken the tenth that is kept for meetings to fill.

The finder's script counts every refusal, and still sees one now and then. Its worker has 10 Mbit/s, and reports peaks of 0.75 to 0.84 in the rush, so those are refusals at the documented limit.
From a load of 0.51, with four rooms asked for each second in three runs each, 9 of 94 were refused before and 1 of 93 after.
That stays open, since one report cannot show whether it is a peak or the rush's own load, and waiting for the smoothing gives the rush the tenth that is kept for meetings. `TestOnePeakInARushGetsNoRoomRefused` is expected to fail.

**Joins of 37 s** in `full-fleet-kill` are no hold. By reading, `join_ms` runs from a person's first try through all her refusals, and that fleet is full on purpose. No first try is held for over 4 s.
