# 220. A failed sync left a hole in a log that went on

**Found by** a model that read our code against what Linux promises.

**Showed as** a log that had synced 20 entries and had 5 after a remount. We made that on ext4, on a thin volume that was full for one write. If most nodes share such storage, the next power cut loses acknowledged changes.

**Cause.** Linux marks a page clean when its write fails. The node started over, verified its log from the page cache, and wrote on behind pages that the disk never got. The hole reads as the log's end.

**Fix.** A log that is opened for writing first writes its last segment again, in place.

**Wrong guess.** Dropping the cache before verifying. Ext4 then answers those pages with EIO until a remount, so one full volume would have cost every node its whole log.

**Test.** `TestTheLastSegmentIsWrittenAgainBeforeItIsExtended` counts the bytes. The thin volume needs root and a loop device, and was run by hand: 20 of 20 entries now.

**Cost.** Up to 16 MB more in a node's first sync after a start.
