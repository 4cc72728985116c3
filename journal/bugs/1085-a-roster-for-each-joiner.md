# 1085. A gateway kept a copy of a large roster for each slow joiner

**Found by** a model that loaded the servers within their limits.

**Showed as.** 800 people joined a room of 700 over thin links, each with 4 KiB of attributes, while others muted and unmuted. The gateway grew to over 2 GiB in 20 s.

**Cause.** Joiners' sockets shared the encoded roster as one slice. Any change but an addition copied all of it, and each socket kept its own version until the last byte had left.

**Fix.** The roster is a list of chunks of about 16 KiB. A change copies its own chunk, and a socket sends a message in any number of parts.
Making joins wait for memory would have let slow joiners keep quick ones out.

**Left.** Versions still differ by the chunks that changed between two joins, which the room's budget for changes bounds only loosely.

**Cost.** Each update walks the list of chunks, which has some hundreds of entries in the largest room.

**Tests.** `TestJoinersShareWhatTheirRostersHaveInCommon` shows the bug. `TestEachVersionOfARosterStaysAsItWas` compares every version with a model.
