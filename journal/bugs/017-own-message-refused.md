# 17. A message that committed was reported as refused

**Found by** a model that tested the Go client.

**Showed as** "a later request was decided first" for a message that everybody else had. Its sender had lost her grant while she reconnected.

**Cause.** A catch-up went by her grants of now, and left out the event that answered her.

**Fix.** [One's own events are always in one's feed.](../readers.md)

**Test.** `TestAFeedGoesByTheGrantsThatWereHeldAtEachEvent` fails without it. The probe `client/silenced` was wrong and is right.

**Cost.** None.
