# 4391. A sleeper was still in the room, but the log had moved on

**Found by** seeds 130 and 212 of `TestRandomSchedulesOfPolicies`, once an unrelated change had shifted their draws. Somebody woke from a sleep of over a minute, was still in the roster, and was told to join again since the log no longer reached her position.

**Cause.** An owner keeps 20 s of history more than the 30 s of a resume, for a client whose gateway has yet to notice that she has gone. In seed 130 the end of a connection that she had given up was held up for 37 s. A real gateway closes a connection after 15 s of silence, which the seeded one does not. She would then have been timed out, and been told just the same.

**Fix,** in the checker. It excuses such a rejoin only if she has just woken from over 30 s of sleep, and her old connection stayed open for over 20 s of that. We did not give the seeded gateway the timeout, since that would take the latest copies of joins out of every schedule.

**Checked** by a model that did not write it. The excuse applied once in 120 seeds. With history dropped at every snapshot, the old and the new checker failed the same two seeds. It notes that the excuse does not look at the rejoin's reason, and grows if `feedLag` shrinks.

**Left.** In seed 212 it is her gateway's link to the worker that is held up for a minute, and that still fails. She is told of the hole, as P2 allows. Whether a real worker would have dropped that link in time is not traced.

**Cost.** None to the product.
