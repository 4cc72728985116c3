# 1201. A late voice was missing from a recording

**Found by** a model that tested recording, with Chromium behind a proxy that delayed its uplink by 1.4 s.

**Showed as** two silences of over 10 s in the MP4, though live listeners had heard nearly everything. The recording listed no hole.

**Cause.** The programme is mixed one second behind the room's clock, and the mixer discarded whatever had been captured before its present block. The packets had arrived, so nothing counted as missing.

**Fix.** Each track has a lag, which is normally 0. When its newest packet has missed its place, the lag grows by that much and 100 ms more. It shrinks in the track's pauses, or by 1% of the time while it has none.

**Test.** `TestAVoiceThatComesLateIsMixedLateAndThenCatchesUp`.

**Cost.** While a voice lags, it is behind its picture. One that never pauses loses 20 ms in every 2 s as it catches up.
We did not lengthen the delay for everybody, since any fixed delay has the same edge, and streams would all be later.
