# 1261. The last release's `lantern rooms create` clears settings

**Found by** a model that tested our fix of 1026.

**Showed as.** Run against new gateways with only a policy, it erased the room's saved metadata and size.

**Cause.** It always sends `"metadata": ""` and `"expected_size": 0`, which now mean what they say.

**Fix.** **None in the code.** Its request cannot be told from that of an app which wants to clear both, and to ignore that again would show one booking's metadata to the next. The changelog has the upgrade step: replace the command line first, and leave out empty fields.

**Test.** `TestNothingInABodyIsIgnored` shows that the present command keeps both.

**Cost.** Whoever skips that step loses those two settings, though never a policy.
