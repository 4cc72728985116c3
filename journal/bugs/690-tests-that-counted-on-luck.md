# 690. Tests that counted on a free port, or on which node is asked

**Found by** a run of CI that failed on a commit on which it had just passed.

**Showed as** two of the three tests of `relay.test.ts` failing. Only the second's report was kept: a relay-only Chromium had made two peer connections and one handshake.

**Cause.** Given several addresses, coturn also listens on the port after its own, for RFC 5780. The test had found only the first port free.
Linux gives odd ports to listeners and even ones to outgoing connections, so the next port is just where other tests' connections are, each for a minute more in TIME_WAIT.
coturn then tries to bind once a second and answers nobody, and the test threw its output away.
With that port held until 10 s into the second test, the first test failed, the second ended with `[2, 1]`, and the third passed, as in CI. The SDK had rightly made a new connection after 10 s.
We cannot see what held the port in CI. Our first guess, a slow start on a cold disk, fits less well, since coturn would have had to take over 30 s.

**Fix.** coturn takes no second port. It listens on 127.0.0.2 to 127.0.0.7, while the test holds the same port on 127.0.0.1 so that no wildcard socket gets it.
The test waits for a STUN answer from each address, and prints coturn's log if none comes. No assertion changed.

**The same kind.** Five places in the Go tests closed a port that the kernel had chosen, and then gave it to a server: nginx and HAProxy, stray processes, a walled-off worker, and two tests of `ops`.
None was seen to fail. They now use `clustertest.FreeAddress`, whose ports are below the kernel's range and locked.

**`TestLaggardIsNotSentDamage`** damages a follower, and waits for it to notice while a laggard copies from it. But a laggard asks whichever node follows at that time, or the leader if that one is slow.
With leadership handed to the damaged node, the laggard copied from the sound one, and the damage went unnoticed, as in the two failures that we had seen.
The sound node's proxy now breaks its copies until the damage has been found. The test then passed 10 runs of 10 with that handover, and 10 of 10 without.

**A `pulse-*` folder** was left among the temporary files by libpulse, as a browser looked for a sound server. The tests now tell browsers that there is none.
