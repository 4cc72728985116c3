# 4193. A backup of 10 KB could make `lantern restore` take 432 MiB

**Found by** a model that crafted files against each parser.

**Showed as** that growth, and as 1 GiB reserved for a file of 40 bytes.

**Cause.** A part was read whole, by the length that it stated. A real part can be hundreds of megabytes, so a lower limit would have refused sound backups.

**Fix.** A part is decoded one field at a time, of at most 120 KiB. A room with no name counts as damage.

**Test.** `TestASmallFileThatClaimsAHugePartTakesLittleMemory` in `backup` failed before.

**Cost.** None that we could see. The command still keeps the names of the rooms that it reports.
