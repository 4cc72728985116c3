# 72. A viewer whose downlink was out across a handoff never got her picture back

**Found by** a model that tested the media path.

**Showed as** 37,200 packets that did not decrypt, after 45 s without a downlink and a drain in that time.

**Cause.** An owner that has had no report from a member presumes that it has everything, for stacks that send none. She had nothing to report to the new owner, so her slot ran on past where she could count.

**Fix.** A slot of such a member is offered a new SSRC when it nears that point, like any other. It is presumed only while that offer stands unconfirmed. So whoever confirms
recovers, whether or not it ever reports, which also mends that item of [77](077-numbers-go-back.md). A stack that does neither goes on as before.
The report proposed to log that a member reports. That would have left out those who had yet to be sent anything.

**Test.** `TestAViewerWhoseDownlinkIsOutAcrossADrainGetsHerPictureBack` failed before.

**Cost.** A client that confirms SSRCs and sends no reports has its slots roll [now and then](343-new-ssrc-without-reports.md).
