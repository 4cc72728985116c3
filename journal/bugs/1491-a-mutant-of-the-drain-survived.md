# 1491. A mutant of the drain survived

**Found by** `make test-mutants`, in which "a drain brings the time of a new stream" no longer broke its schedule.

**Cause.** The fixes of bugs 1050 and 1061 each hid it. A new stream is now logged at its first packet, and a layer's time also crosses a drain with its packets. The schedule has only such streams.

**Fix.** The rule is still needed for a stream of repairs, which has neither. `TestANewStreamOfRepairsKeepsItsTimeThroughADrain` has that case, and fails under the mutant. The schedule stays as it was.

**A wrong guess.** We first tried a camera that had sent only padding. The mutant survived that too.

**A bug behind it.** The new test also failed without the mutant. A successor took the time only for an SSRC that it had never heard of, so one that a track had declared was logged with none. It now takes it for both.
