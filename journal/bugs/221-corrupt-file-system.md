# 221. A corrupt file system was not taken for damage

**Found by** a model that read the fix of [4](004-unreadable-disk.md).

**Would show as** a node that waits for ever to open its files, and keeps a comparison of logs waiting, where it should take a peer's copy.

**Cause.** Ext4 and XFS report damage as EUCLEAN, and a device may report ENODATA or EILSEQ. Only EIO and EBADMSG counted.

**Fix.** All five do.

**Test.** `TestWhichErrorsShowDamage`. No file system was corrupted for it.

**Cost.** None.
