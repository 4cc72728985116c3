# 98. The Go client reported a false gap

**Found by** a model that read the code and the journal.

**Showed as** a report of 6 s for a talker who had gone quiet before a crash, and spoke again later. And of 30 s for a picture that stopped because `subscribe` was taken just after a handoff.

**Cause.** A talker slot goes on carrying silence, so it counted as flowing, but a successor gives slots only to those whom it hears. A lost grant clears slots with no event of their own.

**Fix.** Sound is not awaited if the last `Talkers` was empty, and nothing is once the grant has gone.

**Test.** `TestWhatHadStoppedOfItselfIsNoGap` fails in both cases without it.

**Cost.** A gap in subscribed sound that is too quiet to count as talk is not reported.

**Left.** A talker who stops in the very moment of a crash cannot be told from one whose own media is slow to return, and still counts. The listener gets the same packets in both cases, and the successor does not know who was talking.
Having it forward silence would let anybody's silence end a real gap. `TestATalkerWhoStopsAtTheInstantOfACrashIsNoGap` is expected to fail.

**The SDK** had the first mistake too, and now has the same rule. "a talker who had gone quiet before a crash is not waited for" failed before.
