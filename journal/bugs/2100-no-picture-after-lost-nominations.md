# 2100: a viewer had sound and no picture after a standby's takeover

**Found by** the full test run, once, on a machine that other tests kept about 90% busy.

**How it showed.** `TestLostNominationsAreRepeated` cuts both clients off from signalling, drops the publisher's first three nominations, and kills the worker.
The standby took over in 27 ms. In the next 15 s the viewer played 570 packets of sound, and no frame of video. The publisher sent 1,021 packets in all, and resent 12.

**The cause is not known, and the bug is open.** The test passed 120 times in a row afterwards, three at once on three cores that lost a tenth of their time in bursts.
One guess is that the worker paused the tile for want of CPU, as it is meant to. Another is that the slot waited for a keyframe that nobody asked for. The logs do not tell the two apart.

**The test** is that one, unchanged. It has no mark, since it nearly always passes and guards the repeated nominations.
