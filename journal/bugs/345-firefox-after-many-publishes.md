# 345. After some 120 publishes, Firefox never got a new connection

**Found by** a model that tested the clients. 024a566's SDK has it too.

**Showed as** a new peer connection every 3.2 s without end, and a microphone that was listed and not heard.

**Cause.** A new connection had an idle section for each MID that was ever used. Firefox does not connect with some 128 sections. We did not find out why.

**Fix.** Idle sections are added 24 at a time, and stopped, so that the next use their places.

**Test.** "Firefox builds a new connection after it has published 150 times" failed before. The tester's script is right after 300, with 35 sections.

**Cost.** Two local negotiations for every 24 used MIDs, when a connection is rebuilt.
