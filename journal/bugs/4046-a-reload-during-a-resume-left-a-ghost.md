# 4046: somebody who reloaded during her resume was never heard

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a `livekit-client` that kept Bob's old session for good, and ignored his new one. He was on lantern's own client.

**Cause.** A resume left out the departure of an identity that was present again. The SDK then compares times of joining, which are 0 for our own clients, and then sids as text, where 14 comes before 2.

**Fix.** The departure is repeated if she has missed it. Repeating it always would be worse: the Go SDK, and older releases of `livekit-client`, would end the new session if they knew it already, and lose its tracks.
So her token proves what she has read. It names the departures that were sent ahead of it on its socket, and a new one follows the news of anybody's comeback.
SDKs that keep one token for a series of attempts get no such departure. They replace the session by themselves.

A time of joining for our own clients would not have been enough. A mover keeps hers, and gateways' clocks differ.

**Tests.** `TestAResumeRepeatsAReplacedSessionsDepartureOnlyIfThatWasMissed` and `TestEveryPacketComesFromAKnownSessionThroughSeededChurn`.

**Cost.** One token for each such client when somebody comes back within a minute.
