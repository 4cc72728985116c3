# 4192. The documents contradicted each other

**Found by** a model that listed every promise, and by two that tested moves and LiveKit's clients. They counted 17 contradictions, one wrong statement on moves, and two faults of LiveKit's Go SDK that the manual lacked.

**Cause.** A change added its own sentence, and left the older ones on other pages.

| The pages disagreed on | What became of it |
| --- | --- |
| A store node's crash with another down; the wait of an empty meeting with a lock; the token for a move; how long a place is kept; a gateway's stop; a relay's upgrade; changes to a hidden participant | One page was out of date or too general, and now says what the code does |
| A join that was given up; bills after a crash; a drain in a WHIP handshake; media behind a relay in an outage; media with no gateway | The system now keeps the stronger promise, but for the rests in the known issues |
| A smeared VP8 picture; audio under overload; stolen CPU; rooms after a restore | The sentence that disagreed has gone, or says the same as the other |
| Whether a drain loses a packet; a repeat of a 504 at another gateway | The weaker statement is the true one, and the stronger now names its limit. The first is [open bug 87](087-losses-around-handoffs.md). In the second the other gateway has nothing to tell a repeat by |
| Whether the room that she has left can remove a mover | It can, which is the safer rule, and the manual says so |

**Test.** None. We compared each pair of passages by reading, and the rules for a move's token and an empty meeting with the code.
