# 1118. People who had gone stayed listed, and other stale states

**Found by** a model that read the journal for faults that were known and left. The audit had first seen the long stays.

| Showed as | Cause | State |
| --- | --- | --- |
| Somebody who vanished was listed for 87 to 150 s in a room that kept moving | Only her owner counted her 30 s, and each new one began again | Fixed |
| A page that hides paused tracks with `display: none` flickered | The hidden track was no longer wanted, and so no longer paused | Fixed |
| The example said "being recorded" after its server was killed | The notice was the app's own | Gone already: the page now reads the room's recordings |
| A closed page that reached no gateway is listed for 30 s, or for 5 minutes after a crash | The room cannot tell her from somebody who is cut off | Open |
| A talker's short pause at a crash is reported as a gap | A listener cannot tell it from a slow return | Open, but for a shorter time |

**The count.** From room version 5 the owner logs a silent person's absence in steps of 5 s, and logs 0 when she is back. The next owner starts there, but always leaves her 5 s, since her return may not have been logged.
We log a length and not a date, because time in a store outage must not count, and a successor does not know of earlier outages.
A second model's review broke our first version: somebody who comes back during an outage is never logged as back. So an owner that takes over just after an outage counts afresh, as `TestAnAbsenceThatEndedInAnOutageDoesNotCount` shows.

**The flicker.** A track that is paused stays wanted while its element is on the page with no box. If the element is still hidden once the pause is over, the track is dropped.

**The pause.** A successor says that everybody is back 500 ms after the last talker has reached it. It looked once at about that time, and then only each second, so a talker who took over 125 ms made listeners wait for 1.5 s.
It now looks every 125 ms through its first second, which `TestASuccessorSaysPromptlyThatEverybodyIsBack` checks. We also weighed having the listener go by timestamps. But sound that could not be fetched leaves the same step as a pause, so that would hide real gaps.

**Cost.** Up to seven small entries for somebody who vanishes. Each change of owner can still add 5 s.

**Tests.** `TestAnAbsenceIsCountedAcrossOwnersUntilItEnds`, and "a page that hides its paused tracks does not flicker".
The two open rows have the marked tests `TestSomebodyWhoHasClosedHerPageAtACrashIsRemovedInTime` and `TestATalkersShortPauseAtACrashIsNoGap`.
