# 2517: a data channel stood still after three gateways had crashed in a row

**Found by** a model that killed three gateways, each as soon as the last was ready again, while the room's worker drained. Three people in Chromium each sent 50 addressed packets of 2 KB a second. That was at 5cb3abe9.

**Showed as** no packet from one of them for at least 10 s, though she had resumed, and her media flowed. She had two peer connections. Her SDK accepted 79 packets that had not arrived 9 s later.
The next 39 never arrived either. After her next resume, all did. No gateway logged anything.

It did not come again in 23 such rounds, and nothing of that run was kept. Reading found two causes that fit, and each now has a test.

**The likelier cause.** A successor outranks the counter that the owner recalls for it, by a leap and a random part. A predecessor that had died with its own fence under way could have that commit
just after the recall. The successor heard the event while it still waited for the last gateway, where nothing checked counters. Half the time it then drew the lower counter, which the room takes for decided and never answers.
So its fence never ended, and it read no reliable packet until her next resume. Media flowed, and nothing was logged. It needs two crashes within a takeover, and a slow commit, as in a drain.

**Fix.** A delegate outranks every counter that its feed has shown. `TestASuccessorOutranksAPredecessorWhoseRequestCommitsLate` failed before that.

**The first guess** was that the successor never learnt where her SCTP was. It took a repeated chunk for the oldest open one only if a later chunk had come too, and a sender that has timed out repeats only that one.
That cost 5 s for each gap, and so not the whole of it. A successor now [knows the next SSN](../acknowledging-commits.md), and needs one chunk: `TestASuccessorFindsItsPlaceFromOneChunkOfALargeMessage`.
