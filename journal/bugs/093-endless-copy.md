# 93. A chatty room was copied forward again and again

**Found by** a model that followed other searches' leads.

**Showed as** a log of 300 MB in place of 34, with 25 ms between store nodes.

**Cause.** A large room is copied a piece with each commit, and a new snapshot ended the copy. With slow commits the next snapshot always came first.

**Fix.** A snapshot that comes during its room's copy waits behind it, as a large one always did. It does not if the room is near its limit, and needs the trimming.

**Test.** `TestACopyEndsThoughItsRoomKeepsTakingSnapshots`.

**Cost.** For the seconds that a copy takes, a takeover replays from an older snapshot.

**Left.** Nothing bounds the log by the disk's free space. A node whose disk fills waits for the operator, and loses nothing.
