# 93. A chatty room was copied forward again and again

**Found by** a model that followed other searches' leads.

**Showed as** a log of 300 MB in place of 34, with 25 ms between store nodes.

**Cause.** A large room is copied a piece with each commit, and a new snapshot ended the copy. With slow commits the next snapshot always came first.

**Fix.** A snapshot that comes during its room's copy waits behind it, as a large one always did. It does not if the room is near its limit, and needs the trimming.

**Test.** Without the fix `TestACopyEndsThoughItsRoomKeepsTakingSnapshots` fails: "the room was never copied".

**Cost.** For the seconds that a copy takes, a takeover replays from an older snapshot.

## The log could fill its own disks

**Showed as** a shard that waited for an operator. The log held two minutes of writes whatever the disks had, and only a commit can trim it.

**Fix.** Nodes tell their free space. If any voter has under twice the rooms' bytes and 256 MB, the leader copies every room forward and trims, whenever that frees as much as it writes.
If no quorum has space for one copy and 64 MB, new rooms get `FULL` until it has, and meetings go on.

**Rejected.** Holding writes back during the copy, which is an outage that the store makes itself. Copying whenever a disk is short: one disk that stays so would bring back the endless copy.

**Test.** `TestTheLogKeepsWithinSmallDisks` writes 256 MB to disks of that size. Without the fix the shard stops.

**Cost.** While a disk is short, at most twice the writes. One `statfs` a second. Trims come twice a second, and not every 256 commits.

**Later,** a model that tested the store filled disks of 260 MiB all the same. A trim was priced at a copy of every room, so the refusal came first and turned it off, while one ended room of a few kilobytes pinned the log.
The leader now copies as many of the oldest rooms as free twice their size, refusal or not (`TestWhereSpaceIsShortTheRoomsThatPinTheLogAreCopiedIfThatPays`, and the finder's script).

Running meetings' history could also outgrow the disks. With under 64 MB free on most, and less than the rooms take, each snapshot now leaves its room 1 MiB of it (`TestOnlyLongHistoriesGiveWayToFullDisks`).
The owner keeps its own copy, so that shows only after a move, to a client who was away. Eighteen chatty rooms stopped a shard on disks of 150 MiB in 50 s. They now ran for two minutes, and drained with no rejoin.
That is a weaker promise, and no fix: the README lists it.
The review warned that dropping all history would have connected clients join again at the next move.

Each of those two tests fails with its rule taken out.

**Left.** Rooms' states, and up to that much history in each, can still grow past the disks: `TestRunningMeetingsTakeNoMoreThanTheDisksHave` is expected to fail. Only holding writes back would stop it, and ceilings and the ends of meetings are writes too.
A node with a full disk waits, says why on `/readyz`, loses nothing, and joins by itself when there is space.
