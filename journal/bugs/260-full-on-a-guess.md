# 260. A rush was told `FULL` in a fleet that had room

**Found by** a model that read the fix of [81](081-admission-overshoots.md).

**Showed as** refused joins when 300 listeners who cost nothing came to 300 people with video, at a load of 0.45 against the limit of 0.8.

**Cause.** In a rush the load is projected in proportion to the head count, and that guess was given as an answer. Each refusal then kept the worker's slow reopening going.

**Fix.** The guess only holds joins in the workers' queues. They come in at a pace that lets the store stop them again, and are refused if the real load reaches the limit. A guest's repeat is not held.
No better projection would do: nothing says what people cost before they are in.

**Test.** `TestARushOfCheapPeopleIsNeverRefused` failed before. `TestAHeldRushWaitsAndIsRefusedOnlyOnceTheFleetIsFull` and `TestARushIsPacedUntilItsLastJoinAndHoldsUpNoGuest` are for the worker.

**Cost.** A join that will be refused in the end waits some seconds for that, and so does the repeat of one that has committed. `Full` has a new field, and an older worker refuses where it should hold.
The load that refuses still counts people whom a worker has yet to report, for about a second and by half at most.
