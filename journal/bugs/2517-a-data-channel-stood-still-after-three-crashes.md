# 2517: a data channel stood still after three gateways had crashed in a row (open)

**Found by** a model that killed three gateways, each as soon as the last was ready again, while the room's worker drained. Three people in Chromium each sent 50 addressed packets of 2 KB a second. That was at 5cb3abe9.

**Showed as** no packet from one of them for at least 10 s, though she had resumed, and her media flowed. She had two peer connections. Her SDK accepted 79 packets that had not arrived 9 s later.
The next 39 never arrived either. After her next resume, all did. No gateway logged anything.

**Not traced.** It did not come again in 17 such rounds on a later commit, nor in 6 in which the gateways were frozen before their kill. Some of those lost one packet, as the manual allows above 1 KiB.
A guess is that the successor never learnt where her SCTP was. It takes a repeated chunk for the oldest open one only if a later chunk has come too, and a sender that has timed out may repeat only that one.
