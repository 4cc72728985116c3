# 1087. A store node's restart passed its memory limit

**Found by** a model that tested the store's disks.

**How it showed.** A node that ran within a limit of 256 MiB took about 340 to restart.

**Cause.** A load bounded its rounds by their compressed size. It also kept a copy of a large room's pieces for each core, since a piece does not say which room it is for.

**Fix.** An earlier change had already bounded rounds by their expanded size, and the finder's case then took 237 MiB. All cores now also share one copy of the pieces.

**Test.** `roomlog.TestALoadKeepsOneCopyOfALargeRoomsPiecesOnAnyNumberOfCores` failed without the fix.

**Cost.** The pieces are gathered by one core, before the others begin a round.

## A worker's memory

A model that read the journal noted that a worker's rooms were bounded only one by one. Sixteen rooms that each kept to their limits filled a worker of 48 MiB with chat, while the store had space to spare.

**Fix.** A worker compares its live heap with its memory limit, and its owners then refuse as they do for a short store: heavy senders from 60%, and all that calls can do without from 85%.
We took the collector's figure over a sum of the rooms' logs, since standbys and media take the same memory.

**Test.** `gateway.TestAWorkerThatIsShortOfMemoryRefusesHeavySenders` failed without the fix. In one run with three times that flood, the worker's resident size did not grow.

**Cost.** The figure changes only at a collection, so an idle worker can go on refusing for two minutes after its rooms have shrunk.

**Placement** at first did not look at memory. A worker now says in its heartbeat that it is short, and is then avoided, as a standby too. It keeps its rooms, which would take the shortage along.
`TestAWorkerThatIsShortOfMemoryGetsRoomsOnlyAsALastResort` failed before. A takeover is still never refused, so the last worker takes every room.

The other lead under this number was that chat could fill the store during an upgrade from the third version. That version can no longer run beside this one.
