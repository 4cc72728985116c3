# 114. A follower could not copy from a leader at a new address

**Found by** a test of ours, which failed once on a busy machine.

**Showed as** a shard with a leader and a follower that committed nothing. The third node was down, and the leader had just restarted at a new address.

**Cause.** Raft needs only one end to dial, so the moved node was elected. But the follower was further behind than a restarted leader's memory goes, and asked for a copy at the address in its own `--peers`.

**Fix.** A node that goes on from a receipt at a new address tells its peers where it is. They use that for as long as its ID is a member.

**Wrong guess.** That the test was at fault, for not letting the follower catch up first. And 120 runs of it did not repeat the failure; the statuses in its message gave the cause.

**Test.** `TestANodeThatIsFarBehindFindsALeaderThatHasMoved`.

**Cost.** One more request to each peer, four times a second, until the moved node has a new ID.
