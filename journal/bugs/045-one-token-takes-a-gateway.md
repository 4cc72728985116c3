# 45. One token took a gateway's memory, or all its connections

**Found by** a model that put the system under stress, and one that tested the clients' protocol.

**Showed as** 2.1 GiB in a gateway after one person had joined a room of 1,500 again and again for 12 s, and read nothing. One guest who was never
admitted held every connection that the gateway had files for.

**Cause.** Limits belonged to a connection, and connections were free. Each rejoin made a new copy of the roster, which the replaced connection
held for 10 s. The owner's limit of four connections was for participants only.

**Fix.** A gateway keeps a *sender* for each identity in a room, which her resumes find by her secret. All her connections share its limits. She may
open ten a second, and further ones wait, since a join that may have committed cannot be refused. She may hold eight, and the ninth
closes one at once, which frees its output. An expired token counts apart, so that it cannot use up its identity's allowance. The owner keeps four
connections for a guest.

**Test.** `TestOneTokenOpensConnectionsSlowlyAndKeepsFew` and `TestAGuestHasNoMoreConnectionsThanAParticipant`. `TestAClientThatWasCutOffMissesNothing`
got its traffic from one identity that rejoined for a new allowance, and now has several.

| Probe | Before | After |
| --- | --- | --- |
| `stress/roster-copies` | 2,122 MiB | 51 MiB |
| `client/guest-sockets` | 512 open, not ready, nobody could join | 6 open, ready |

**Cost.** Some hundreds of bytes for each client, kept for 10 s after it has gone.

**What is left.** Gateways share nothing, so a sender has an allowance at each. One that did not see her join knows only her secret, and there each of her joins brings a new burst.
Many tokens can still hold eight rosters each.
