# 1047. Seats were miscounted

**Found by** models that tested an app's backend, a ledger of answers, and who gets into a room.

**Showed as** five people in a room for two, once hidden viewers had joined again with ordinary tokens. In the other direction, an admitted hidden guest kept a visible person out, and a moderator with `wait` could not be admitted to a full room.

**Cause.** Three functions each had a rule for who holds a seat, and the log did not know a guest's grants.

**Fix.** `joining/seats.go` has all of those rules, and `CheckCap` takes the grants. A guest's grants are logged with her. Somebody who was admitted as hidden and comes with a visible token needs a free seat.

**Test.** `TestAHiddenParticipantHasNoSeat` and `TestAGuestNeedsOnlyTheSeatThatSheWouldTake` fail without it.

**Cost.** A guest's entry grows by her grants. One who was listed before room version 5 still counts as an ordinary person.
