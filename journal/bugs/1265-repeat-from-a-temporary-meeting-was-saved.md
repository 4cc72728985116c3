# 1265. A repeat from a temporary meeting was saved

**Found by** a model that tested our fixes of 1021 and 1023.

**Showed as.** A `POST /rooms` that unlocked a temporary meeting got 504. Repeated after the meeting's end, it unlocked the saved room.

**Cause.** The target was chosen by whether the meeting is temporary now, and not at the first try. The seeded model had the same mistake, so it agreed.

**Fix.** The repeat of a creation gets 409 if it may have come in a meeting whose changes were its own, and that is over. The model now remembers what held at the first try.

**Test.** `TestTheRepeatOfACreationFromATemporaryMeetingSavesNothing`.

**Cost.** The timeline does not tell a temporary meeting from one that somebody came to, so both get the 409.
