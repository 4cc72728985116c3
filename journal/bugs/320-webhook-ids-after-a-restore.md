# 320. Webhooks' ids fall after a restore that nobody witnessed. Open

**Found by** a model that tried to break the fixes to rooms.

**Showed as** new events with ids below delivered ones, which an app skips, and no `events.lost`. Every disk had been restored, and every server had died.

We had written that every client must die too. A model that tested webhooks showed otherwise, in four runs of four, and in one on 024a566. A client is a witness only by its ticket.
If that is from before the copy and she has read past it, her room's owner tells her that changes were lost and has her join again, but tells neither the store nor the app.
No `events.lost` came in 150 s, and somebody who had left was back in a roster with no webhook. A later ticket that returns late starts an era and brings `events.lost`, after ids have gone back.

**Cause.** An id is an epoch and a position, and the restored log gives out both again. With no witness no era starts.

**What a fix must be.** With no witness, every process has the inputs of a plain restart of the site. Only the clock differs from the lost run, so ids must follow it at every such restart.

| Idea | Why not |
| --- | --- |
| The time in the id | Workers of 024a566 may own a room before and after ours, so ids must sort by epoch. Otherwise a plain rollback makes them fall |
| An era whenever no witness comes | A power cut would end every meeting, and so would a slow redial |
| The app as the witness | Its answer is only a status, and existing apps would give no more |
| `events.lost` alone | The app still skips what follows |
| Epochs that follow the clock | Built, and dropped |

**The attempt** had two halves. The first fence after a comparison lifted the floor to one epoch for each second of its era. And a room's first crash claim in a new history leapt above that floor.
On real processes a room moved twice, and the site was restarted on an earlier copy:

| Did the next event's id rise? | As it is | With the lift | With both |
| --- | --- | --- | --- |
| The room is not in the copy | No | Yes | Yes |
| It is in the copy | No | No | Yes |

- **The lift ends calls,** as a model that reviewed the design showed. A meeting is named by its first epoch. If a newcomer reopens a lost room before a returning client starts the era, his is then always the higher,
  which reads as the next meeting. In the seeded simulation she got `GONE`, where she gets `REJOIN` without it. By reading, two restarts early in an era would also move `EndedThrough`, and let a sleeper reopen an ended meeting.
- **The leap breaks "each claim adds one"** after every power cut. Both releases document that, and their audits check it.
- Neither half sends `events.lost`, or passes an era that began in the lost history.

That harms supported cases for the sake of a restore that the manual forbids. The runbook's step after a restore starts an era, whose epochs are higher.
In each of those runs the event's `time` was later than any before it, so an app can tell it from a repeat.

**Not tried,** for lack of time: the second finder's hint, that an owner announce a loss when such a client resumes. The app would read the room again, but still skip ids until they pass the old ones.

## What is left

Every comparison of logs has since begun a generation that follows the clock, and brought an `events.lost`. Ids now fall only if a room keeps its epoch through a restore, though the lost history had given it a later one, or if a clock was set back.
The first takes an owner that was replaced without hearing of it, and the loss of its successor and that one's standby. `TestWebhookIDsRiseUnderAnOwnerWhoseSuccessorWasLostWithTheLog` shows it, and is expected to fail.
An app that forgets its last ids at `events.lost`, as the manual says, misses nothing.

We weighed two fixes, and built neither. Claiming every room again after a loss would end the promise that a room whose log is whole goes on with no gap.
The lineage could lift the upper half of an id. But an id must be the same from every owner, so the room's state and each trimmed log would have to store that, and the last release would send other ids.
