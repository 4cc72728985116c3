# 1510. Old sound was fetched, and taken for the end of a pause

**Found by** a model that traced bug 1091 in a starved simulation.

**Showed as** sound that came 3 to 4 s late at a takeover, and frames that listeners played a second time.

**Cause.** A successor asks our own clients for the packets after a paused stream's logged one. Packets that had been lost or held up before the "pause" came back, and went on from the logged timestamp.
The fix of [bug 1061](1061-a-paused-stream-was-taken-for-a-replay.md) took them for a clock that had stood still, and dated them afresh. The bound of [bug 1490](1490-the-end-of-a-pause-could-be-replayed.md) refused only their start.

**Fix.** Only standard clients' streams are dated afresh, and nothing is fetched from those. Our own clients keep their clocks running, so their replay window is again exactly that of the last release.
To skip the rule only during a fetch would not do, since a starved publisher answers late.

**Cost.** An old SDK whose microphone was stopped through a crash, or a Go program whose `Sample.Time` stood still, needs a new handshake, as in the last release. Their rooms log nothing for a pause.

**Test.** Both cases of `TestOldSoundThatASuccessorHasRetransmittedIsNotTakenForTheEndOfAPause` failed before.
