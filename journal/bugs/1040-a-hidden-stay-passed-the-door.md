# 1040. A hidden stay passed the lock and the waiting room

**Found by** a model that tested an app's backend.

**Showed as** a stranger who spoke in a locked meeting. She had watched it for a moment with a hidden token, and then came with one that had `publish` and `wait`.

**Cause.** The door asked only whether the meeting had a record of the identity. Every stay leaves one, and no policy holds for a hidden stay.

**Fix.** `Entrance.Admitted` is now the one answer to whether an identity has passed the door. A hidden join notes that answer in its credentials, so hiding never costs somebody an earlier admission. Without the note, her record is an outsider's, through a time-out, a new era, a move and the archive.
An identity can therefore now wait as a guest while its hidden stay goes on.

**Test.** `TestAHiddenSessionDoesNotPassTheDoor` fails without it in all six ways of ending the stay. `TestAHiddenSessionKeepsAnEarlierAdmission` guards the other direction.
The random schedules had no hidden people. `TestRandomSchedulesOfOnlookers` now has, and finds this bug in a mutant. It also plays withdrawals, and guests who come back with an expired token, and so finds [1278](1278-a-withdrawal-let-a-guest-in.md) and [1264](1264-a-guests-grace-was-too-short.md) in theirs.

**Cost.** Records are marked only from room version 5. Until an upgrade is finished, a hidden stay that has ended still passes, and does so for the rest of that meeting. One that an older worker let in has no note, so if that identity had been visible before, it counts as a newcomer.

**What else was considered.** Marking the outsiders at their join needs no gate, but every hidden viewer whom an older worker let in would pass. The mark for the admitted errs on the safe side.
