# Two effects of a join's second copy

Fresh seeds of the random schedules found both. Seeds 200 to 599 of all seven tests passed, and of seeds 20,000 to 20,599 these two failed.

## A guest was told that she was out, and was in the room

`TestRandomSchedulesOfEras`, seed 20322. A guest waited, and somebody else with her identity, whose token needed no admission, joined.
In the same turn a second copy of the guest's join came. Her identity was now known, so the copy got in.
When the other person's join committed, the waiting room sent away every join that it held for that identity with `GONE`. That was the connection on which the guest listened. So both clients were ended, and the room had a participant with no client.

The waiting room gave that answer by itself, and so skipped the rules for [final answers](../final-answers.md). It neither looked for the join's own stay, nor logged the refusal.
A directed test showed the second half too: a copy that came after the refusal got in, and replaced the other connection.

| Option | Result |
| --- | --- |
| Spare a held join whose secret has a stay | It mends the seed, and still lets the later copy in. Not built |
| Decide the held join afresh | A guest who asked later would then replace the person who had just got in, which changes what users see. Not built |
| **Mark the join, and pass it through the usual path** | If it has a stay, it gets that. Otherwise it gets the same `GONE`, logged if the join is a repeat |

The answer now comes up to one busy tick and one commit later. Both halves of `TestAGuestWhoseIdentityJoinsElsewhereGetsOneAnswer` failed before the fix.
The waiting room still sends away by itself the oldest pages of a guest who waits on too many. We did not test a late copy of such a join.

## A late copy kept a stay, but not its history

`TestRandomSchedulesOfMeetings`, seed 20112. A client slept for 55 s, which should have ended its stay. In the middle, a copy of its join that had been held up arrived, and counted as a connection.
That started its 30 s afresh. It also moved forward the time from which history was kept, as if the client had read all until then. The client woke, was still in the room, and could not resume.

It was told to join again, as it would have been after a time-out, so little was lost. But somebody who is in the room is promised a feed without gaps.
A resume already holds the history from its position until its connection has lasted 20 s. A repeated join now does the same from the position of the join.

We first did that for every join. The mutant "the absent hold the history" was then no longer caught, because the new rule covered for it in a schedule whose client leaves soon after joining. Only a repeat needs it.
Our first directed test also passed without the fix. `TestALateCopyOfAJoinKeepsTheHistoryWithTheSession` now checks that its copies are served, waits longer, and fails without it.
