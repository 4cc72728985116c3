# 4521: a rejoin after a gateway's stop repeated packets

**Found by** a model that tried to break the fix of bug 4044. The last release has it too.

**Showed as** 17 to 30 reliable packets that `rtc-node` handed to its app twice. Her gateway had stopped, and the next one crashed within the 3 s that her SDK takes over a resume.

**Cause.** A stopping gateway's token says which packets she lacks, so that a rejoin can fetch them. The Rust SDK keeps that token for a whole series of attempts, though the successor has delivered since. A new session drops no copy.

**Fix.** Before such a client joins again, its gateway asks the room's owner how far her packets have been sent, and fetches only the later ones.
Holding her packets back until the resume has settled would be exact, but would stop a bot's data for 3 s at every upgrade.

**Test.** `TestARejoinIsGivenNothingThatASuccessorHasSent`.

**Cost.** One more short session before such a join, which waits for at most a second. She misses what was sent as she closed her connection.
If the owner has changed meanwhile, or either server is of the last release, only the token's position is known, and she gets copies as before.
The only two servers that knew more have then crashed, so the choice is between copies and a loss. `TestARejoinIsGivenNothingThatWasSentUnderAnOwnerThatHasCrashed` is marked.
