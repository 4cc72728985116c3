# 4092. A successor sent on an SSRC that its viewer had left

**Found by** a model that played changes of SSRC in a store outage, followed by a crash. Commit 614bbe3f has it, and the release before that does not.

**Showed as** "slot 3 had SSRC 1048584, index 16379 in epoch 2, but epoch 1 reached SSRC 1048586, index 2280", which breaks P5. With prompt signalling the viewer only dropped some padding. If her `Confirm` was late, hundreds of packets of video went to the dead SSRC.

**Cause.** After a crash in an outage, `DoubtBases` reserves each tile an SSRC from the new epoch's range, and lets it fall back on the logged one. The viewer's resume names the SSRC that the log has missed. Both the owner and the forwarder compared that with the reserved SSRC, which is higher, and so saw nothing to leave.

**Fix.** The forwarder compares with the SSRC in use: any higher one that it has not reserved itself is an earlier owner's. The owner asks it whenever a reservation could hide such an SSRC.
Behind a relay the same fix had once been too little, since a successor heard the viewer before her resume. The fix of [bug 2817](2817-dark-after-an-outage.md) has closed that way.

**Why no test saw it.** The seeded simulation never told its tap which SSRCs share a slot, so it compared indexes only within one SSRC. It now does.

**Tests.** `seeded.TestOwnerAfterOwnerChangesSSRCUnloggedAndDies` fails without the fix, now that its tap knows the slots. So does `media.TestATileDoesNotFallBackOnAnSSRCThatItsViewerHasLeft`.

**Cost.** A resume that meets an unconfirmed SSRC takes one more turn of the media loop.
