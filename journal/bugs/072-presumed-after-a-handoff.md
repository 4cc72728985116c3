# 72. A viewer whose downlink was out across a handoff never got her picture back

**Found by** a model that tested the media path.

**Showed as** 37,200 packets that did not decrypt, after 45 s without a downlink and a drain in that time.

**Cause.** An owner that has had no report from a member presumes that it has everything, for stacks that send none. She had nothing to report to the new owner, so her slot ran on past where she could count.

**Fix.** A successor knows whether she has ever reported. The first fix offered a new SSRC to every member without reports, which caused [343](343-new-ssrc-without-reports.md).

**Test.** `TestAViewerWhoseDownlinkIsOutAcrossADrainGetsHerPictureBack` failed before.
