# 320. Webhooks' ids fall after a restore that nobody witnessed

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

## An owner that keeps its epoch

Every comparison of logs has since begun a generation that follows the clock, and brought an `events.lost`. Ids still fell if a room kept its epoch through a restore, though the lost history had given it a later one.
That takes an owner that was replaced without hearing of it, and the loss of its successor and that one's standby.

**Fix.** An owner that hears of a later generation than its epoch's logs a *floor*: from some position on, ids begin with the start of that generation. The room's state keeps the floors, so every owner gives an event the same id. Any later crash claim, and any later log, is above the floor.
It covers the owner's uncommitted entries too. A model that reviewed the design saw that those could then be delivered under the floor before it had committed, and that a successor would give the next ones lower ids. So they are withheld until it has.

| Option | Why not |
| --- | --- |
| Claim every room again after a loss | A room whose log is whole is promised no gap, and a loss may have no witness |
| Stamp each entry with the generation | Entries that were proposed before the restore would keep low ids |
| Lift every undelivered id, with nothing logged | After a power cut and a crash, repeats would have new ids |

**Tests.** `TestWebhookIDsRiseUnderAnOwnerWhoseSuccessorWasLostWithTheLog` was marked, and now compares the ids that an app gets. `TestLiftedWebhookIDsAreTheSameFromEveryOwnerAndGoOnRising` plays a drain and a crash. The withholding has no test.

**Cost.** One more small entry for each room with webhooks, whenever most of a shard's nodes restart together. It needs version 7.

**What cannot be fixed.** If the clocks go back with the disks and no server outlives that, every process has the very inputs that it had before, and must give out the same ids.
