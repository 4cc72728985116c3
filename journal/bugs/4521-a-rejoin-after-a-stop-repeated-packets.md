# 4521: a rejoin after a gateway's stop repeated packets

**Found by** a model that tried to break the fix of bug 4044. The last release has it too.

**Showed as** 17 to 30 reliable packets that `rtc-node` handed to its app twice. Her gateway had stopped, and the next one crashed within the 3 s that her SDK takes over a resume.

**Cause.** A stopping gateway's token says which packets she lacks, so that a rejoin can fetch them. The Rust SDK keeps that token for a whole series of attempts, though the successor has delivered since. A new session drops no copy.

**Fix.** Before such a client joins again, its gateway asks the room's owner how far her packets have been sent, and fetches only the later ones.

**Test.** `TestARejoinIsGivenNothingThatASuccessorHasSent`.

**Cost.** One more short session before such a join, which waits for at most a second. She misses what was sent as she closed her connection.
If the owner has changed meanwhile, or either server is of the last release, only the token's position is known, and she gets copies as before.
The only two servers that knew more have then crashed, so the choice is between copies and a loss. `TestARejoinIsGivenNothingThatWasSentUnderAnOwnerThatHasCrashed` is marked.

## Holding the packets back

For the SDKs that are built on Rust, a successor now sends nothing for the 3.3 s that such a resume takes, if she has shown a stopping gateway's token. That token's position then stays true, whatever crashes, and she misses nothing as she closes her connection.
We had rejected this for its cost, but that SDK holds its own packets back for the same 3 s, so no exchange with it went on meanwhile.

**Test.** `TestTheRustSDKIsSentNothingWhileItMayJoinAgainWithAStoppingGatewaysToken` failed before.

**Cost.** At each upgrade of her gateway, the reliable packets for such a client stop for 3.3 s, where they stopped for 0.5.

**Left.** The SDKs for Android and Swift, whose resumes take no known time and which we cannot run, and a resume of the Rust SDK that takes longer. The marked test now plays Android's.
