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
