# 1087. A store node's restart passed its memory limit

**Found by** a model that tested the store's disks.

**How it showed.** A node that ran within a limit of 256 MiB took about 340 to restart.

**Cause.** A load bounded its rounds by their compressed size. It also kept a copy of a large room's pieces for each core, since a piece does not say which room it is for.

**Fix.** An earlier change had already bounded rounds by their expanded size, and the finder's case then took 237 MiB. All cores now also share one copy of the pieces.

**Test.** `roomlog.TestALoadKeepsOneCopyOfALargeRoomsPiecesOnAnyNumberOfCores` failed without the fix.

**Cost.** The pieces are gathered by one core, before the others begin a round.

**Left.** A worker's memory is still bounded only room by room. We did not work on that.
