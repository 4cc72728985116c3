# 42. Sixteen people within every limit killed their worker

**Found by** a model that put the system under stress.

**Showed as** an exit by the watchdog, 45 s after sixteen people with 1,300 short attributes each began to change one 190 times a second. Two such people made
a crash cost all twelve rooms on their worker 3.6 s.

**Cause.** There were three.

- A change of one attribute cloned the participant by reflection, and rebuilt the map twice: 1 ms, and 0.6 ms again in a replay.
- The owner's mailbox had no bound, and a turn ran all of it. So each turn was longer than the last, until one looked like a hang.
- The need for a snapshot was judged by bytes, and these entries are tiny.

**Fix.**

- A turn has three stages of 5 ms: the inbox (commits, media, handoffs), new sessions, and the *intake* of clients' messages. A long commit goes on in
  the next turn, ahead of all that came after it. The watchdog is unchanged: a busy owner now keeps beginning turns.
- Each participant is charged the time that her requests and their commits took. Once work has waited 20 turns, those over their share are refused, with the
  final refusal that an outage brings. After 600 turns everybody is. Past 32 MiB the sender's session is detached.
- A link's goroutine still runs a request itself when the owner is idle, but not for somebody over her share.
- The attributes' map is cloned once for a change, without hashing. A snapshot is written once the entries since the last took 100 ms to apply.

**What we chose against.** A limit of 64 keys would have broken programs that follow the docs, and cured one kind of change only. Judging the backlog by
its age would refuse innocent requests after every pause of the process: a count of turns does not grow in a pause. The link's goroutine cannot refuse
when the queue is full, since a refusal is final only if the owner remembers it, and so it detaches.

**Test.** `TestAnOwnerThatCannotKeepUpRefusesOnlyThoseWhoTakeItsTime`, `TestALongCommitTakesManyTurnsAndLosesNothing`, `TestWhatWaitsForAnOwnerIsBounded`,
`TestChangesThatAreSlowToApplyBringASnapshot` and `TestAChangeOfOneAttributeDoesNotRebuildTheOthers` all failed before. Most make the owner slow in virtual time, by
letting each look at its clock cost something.

| Probe | Before | After |
| --- | --- | --- |
| `stress/owner-backlog` | The worker exited | It lived, and feeds kept up. Another room's longest gap was 75 ms |
| `stress/slow-replay` | 3.6 s in all rooms | 53 to 118 ms |

**Cost.** About seven more readings of the clock for each change, on the commit path. Such a room still takes most of a core, since nothing is refused while its owner keeps up.
