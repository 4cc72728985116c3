# 870. Replayed video was forwarded for as long as a fetch lasted

**Found by** a model that had not written the code, with packets that a cut-off owner had received after the takeover.

**Cause.** A successor refuses whatever was sent before the first packet that it has accepted. Video that was being fetched was exempt, with no bound in time, and the first such packet switched the other test off.
The exemption was there for the simulator alone, whose client numbers packets before the pacer, where a browser does so after it.

**Fix.** The exemption is gone. Only video that is no older than the first packet passes, as it may have been overtaken. The simulated pacer now sends its oldest packet first to a new worker.

**Test.** `TestWhatACutOffOwnerGotIsNotForwardedAfterALivePacket`.
