# 710. A camera over its limit froze on every layer

**Found by** `make audit`, and first listed in [692](692-open-finds-of-the-audit.md): one viewer had no video for 0.4 to 2 s, beside a heavy drain.

**Wrong guesses.** We blamed the drain, and then the bandwidth estimator, which stops a layer that a link cannot carry. We played 15 heavy drains with a log line for each slot that stopped,
each overload and each packet that was dropped. No slot was stopped, and no link was overloaded. There were three freezes and three runs of dropped packets, at the same moments.

**Cause.** The audit's surging camera sends 1,230 packets a second in each of its two layers, while both are in demand. A track may send 1,500, after a burst of 3,000, which is used up in 3.1 s.
The worker then dropped whichever packet came next. Every drop breaks its layer until a keyframe, and each keyframe was broken in turn. So the track still cost its 1,500 packets a second, and nobody could decode any.
The freeze ended with the surge, or when the top layer fell out of demand. c2244db has the same code.

**Fix.** The worker counts what each layer and those below it offer together. Once that has used half of the burst, the layer's viewers change to a lower one, at its keyframe as usual.
At seven eighths the layer is dropped whole, so the lower ones stay within the limit. The limit itself is as it was, and so is the audit.

**Test.** `TestATrackOverItsLimitLosesItsTopLayerAndNoViewerFreezes` lost 90 frames in a row before the fix.

**What is left.** A single layer that is over the limit still freezes, as does a publisher whose tracks are together over 2,000 packets a second.
