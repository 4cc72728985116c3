# A move's destination decides first

**The problem.** The room that people left decided a move alone. The other room learned of it from the pass, and compared the pass's date with the dates of its own ends and joins.
Those came from two clocks, and the log that had them could be gone. Meanwhile the first room held her seat and kept asking after her. Eight bugs were open, and each fix had added a date or a list.

**The decision.** The first room holds the move in memory and asks the other, which logs an invitation for each person whom it takes. Only those people leave.
Whatever comes between that and her arrival is then in one log, and sets the invitation's fate: used, overtaken or revoked. No invitation means no arrival, so a log that has gone refuses by default.
That deleted the inquiries, the seats held in the first room, the joins that waited for them, and the dates of stays, ends and first movers.

An invitation is named by the stay that she leaves, which every pass has already. A spent one is kept for its 20 minutes, so that a late copy of the question cannot open it again.

**What a review changed.** A model that had not written the design found eleven faults in it before any code. The worst three would have told every returning mover that she was replaced,
let a late mover pass the cap once her seat had lapsed, and let a used pass put her in two rooms.

The same model then ran 1,411 moves under faults on two shards, some with clocks that were 2 s wrong. It found one fault before the change landed (bug 2518).
During an upgrade, a pass from an old worker has no invitation, and opened no lock. It now does, unless a meeting has ended since its date.

**What else was considered.**

- Holding her seat in both rooms needs news of her arrival, which was the old mechanism. Turning back is now rare, since a full room refuses before she leaves.
- Keeping the old way during an upgrade would have kept all of its code. A move is refused for a retry until the upgrade is finished.

**The price.** A move takes one more commit and two more commands. Two full rooms cannot swap people. A move that fails after its invitations holds their seats for 5 minutes, though a repeat uses them again.
Somebody who must turn back to a room that has filled up loses her call. If two rooms move one identity to the same room at once, only the device that was asked for last gets in, and the other turns back.

What goes with her, and how long a pass lasts, are in [copy-and-never-merge.md](copy-and-never-merge.md). `invitations_test.go` in `seeded` has the tests.

## An invitation binds

An arrival was judged a second time, by other rules than its invitation. By then she had left her call, so every difference could end it ([4050](bugs/4050-a-busy-fleet-refused-those-it-had-invited.md), [4051](bugs/4051-a-class-did-not-fit-its-own-room.md), [4052](bugs/4052-seats-went-by-other-rules.md)).

| Choice | Why |
| --- | --- |
| The question carries the transfer token that she would arrive with | The other room then runs the join's own code. Her size and override alone would not show whether her attributes fit beside those that this room has set |
| A question has at most about 1 MiB | A large class's tokens take 12 MB, and a question is repeated every 250 ms. A move whose later question gets no answer is refused whole |
| The invitation stores her whole size, and the room derives what it must keep free | Her join replaces her last session and her kept token. If that token lapses first, what is kept free rises with it |
| A full fleet still refuses the move | The manual says so, and her new worker does gain load. She stays in her call |

**Limits.** Placement does not see invitations, so several moves at once can each be let onto one worker. If she has grown by over 1 KiB between the question and her departure, her space is judged again.
A room of version 6 reserves no bytes, and so judges space again too.
