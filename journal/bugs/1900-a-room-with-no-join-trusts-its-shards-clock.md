# 1900: until its first join, a room takes its shard's clock for the time of day

**Found by** a model that tested the core with wrong clocks.

**How it showed.** A shard was founded while its machines' clocks were wrong, and they were then set right. The shard keeps that error.
The app made a room and removed somebody before anybody had joined. With the shard 3 s behind, her old token still got her in. With it 3 s ahead, a new token was barred. Each showed in 15 of 15 rooms.
With the shard 40 s ahead, a locked breakout turned 21 of 21 movers away. Rooms of another shard were right, and so was a control with an error of 1 ms.

**The cause,** from reading. Only the entry of a join or a guest sets `Entrance.clockSkewUs`, so `Cutoff` and `WallUs` use the shard's clock uncorrected until then.

**The fix.** A gateway sends its skew with every admin command, as with a join, and the command's entry has it if the owner's own clock agrees. A removal is thus dated by wall time from the first. The release's workers would not apply that, so it holds from version 6.
Judging each join by the skew that it brings was the other way, but the removal's date would then change with whichever gateway she came through.

**Tests.** `TestARemovalGoesByWallTimeBeforeAnybodyHasJoined` failed without the fix, with a slow shard and with a fast one.
