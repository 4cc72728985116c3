# 876. Two tiles froze on a healthy worker

**Open, and not traced.** It has no test.

**Found by** `bin/audit --seed 892002422` on 658def15†, in its only run. Two of 809 people, in two rooms on one worker, each had no video in one tile for 550 ms. That breaks P6 for bystanders. Neither the clients nor the disk had stalled.

| Second | What happened |
| --- | --- |
| 90.6 to 94.1 | All three store nodes restarted |
| 98.0 | The rooms' owner and every gateway were paused, and another worker took the rooms over |
| 103.2 | One store node was paused and another killed, so there was no quorum for at least 0.5 s |
| 103.7 to 104.3 | Every gateway was paused or dead |
| 103.8 | The judge dates both gaps here, within 1 ms of each other |

No fault touched the new owner until 105.2. The gaps are alike, so they probably have one cause on that worker.
Our guess is that each tile waited for a commit or a gateway, as a new block of indexes or a layer that its publisher had stopped would. Nobody has checked that.

**A second reading** suggests a false alarm. Two changes of track that waited for the quorum would commit in one batch, which explains the shared instant, and the worker then stops each old track.
The judge holds an old track due until somebody hears of the change, or the new one shows. Nobody could hear of it until a gateway returned at 104.3, which is when both gaps ended.
The record is gone, so we could not confirm that, and gave the judge no excuse for it. A new run of this seed found [bug 1762](1762-a-rolls-first-packet-leaves-no-hole.md), whose freezes are as long.
