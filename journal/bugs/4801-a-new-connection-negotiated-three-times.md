# 4801. A new connection negotiated once for each track before it was heard

**Found by** "a firefox that still hears its worker, but is not heard, moves to TCP" in `sdk/js/test/relay.test.ts`. Her sound was back after 2,315 ms in one full run of CI, and the limit is 2,000.

**Cause.** We suspected the second standby, but the test took 1,540 to 1,770 ms with two, as it had with one. A trace of the page showed where that time went. The verdict and the new route took 1,050 to 1,200 ms, most of it by design.
The new connection then negotiated three times in a row: for its slots, for the camera, and last for the microphone. Firefox takes 85 to 230 ms to apply each answer on four busy cores, and that part grows with the machine's load.
The slow run itself was not traced, and 8 runs did not repeat it.

**Fix.** Senders that exist when a connection is made join its first offer. Each had an offer of its own because Firefox numbers new sections in any order once it can reuse stopped ones, and no sender has been stopped by then.

| Six runs each, one after the other | From the new route to her sound, ms | From the loss to her sound, ms |
| --- | --- | --- |
| Before | 490 to 720 | 1,574 to 1,771 |
| After | 130 to 210 | 1,150 to 1,291 |

The machine was busier in the first six, so they overstate the gain somewhat.

**Test.** "a new connection offers its senders at once" in the same file counts its negotiations.

**Cost.** None that we saw. A rejoin, and a move to another room, gain the same.
