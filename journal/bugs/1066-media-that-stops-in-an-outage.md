# 1066. Media that stops in a store outage

**Found by** a model that compared the manual's limits with the brief. **Still open.**

**Shows as** a WHEP player whose HD video stops after about 30 s of a store outage, and its sound after a minute or more. So does a tile of any client that also has no gateway.

**Cause.** A slot has used up its block of indexes, and only the log gives another. Other clients move to a new SSRC, of which these cannot be told.

**Why we found no fix.** A receiver can place a packet only within 32,767 indexes of its last. The owner may die at any point of the outage, so its successor must start within that distance of wherever the owner stopped, and above all that the owner may have used.
With an unbounded block no start is safe. We worked through these, and built none:

| Option | Why not |
| --- | --- |
| Start above the index that the player reports, or that the relay has seen | P4 would rest on a client's word, and a cut-off owner goes on past both |
| Let an owner use indexes at a fixed rate for as long as the outage lasts | P4 would rest on clocks |
| Give each owner a stripe of every 32,768 indexes, for ever | The stream jumps every few seconds, and each jump costs a keyframe. A crashed owner may be a zombie, so its stripe stays closed to all successors, with or without an outage, until none is left |
| Give a player one unbounded block | Every crash then ends every player's session, which breaks P6 for P7 |
| Larger blocks | At most 2.5 times the time, and a player would be lost after two quick crashes |

Turning to a relay, and the first media of somebody who has just joined, both need new keys. Those must commit before they are used, or a successor could not serve the client.

**Test.** `TestAPlayersVideoOutlastsAnyOutage` is expected to fail.

**A second look** gave a proof that covers every such scheme. Any owner may be cut off and go on for ever, so the log must give each an endless set of indexes, with no hole of 32,768.
No two owners' sets may meet, and nothing in the log shows that a crashed one has stopped. So every stretch of 32,768 indexes must be shared out among all of a session's owners, past and future.
That allows only a fixed number of crashes, and makes every stream jump again and again with no fault. With P4 as it is, a player can outlast any outage or any number of crashes, and not both.
