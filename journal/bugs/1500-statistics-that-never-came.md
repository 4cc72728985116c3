# 1500. In Firefox, `getStats` could wait for ever

**Found by** the full run of the browser tests. Firefox's "moves to TCP when UDP is lost in a call" used up its 120 s in two of three runs, and passed alone.

**Showed as** a test that stood still while its call was healthy. The worker's log had the move to TCP and two more minutes of media. The test had not printed its gaps, so it had not yet killed any relay.

**Cause.** The test polls `room.getStats()` until the path is TCP. The turn to a relay replaces the peer connection, and Firefox never settles a `getStats` that is under way when its connection closes.
vitest's poll looks at its own limit only between tries, so one try that never ends outlasts it. An application that awaits statistics in a loop would have stopped in the same way, with no error.

We repeated the test's first half 24 times, and counted the page's open requests. One try hung, with exactly one request open, and a new request then showed TCP.
A request took 4 ms of each 100 there. We did not measure how long it takes beside other test files, so the higher rate in full runs is not explained for certain.

**Fix.** `Peer` already stopped waiting for `replaceTrack` at a close. It now does so for statistics too, and then asks the closed connection, which answers. The SDK's own readings of statistics are not awaited by anything that outlives their connection.

**Wrong guesses.** We first suspected the newest changes to the relay and to the SDK's reconnection, and the faults of `lantern dev`. The released SDK has the same flaw.

**Test.** "statistics come although their connection is replaced, or left, meanwhile", in `network.test.ts`. It asks just before each close, and got neither answer from Firefox without the fix. The relay's test is unchanged.

**Cost.** None.
