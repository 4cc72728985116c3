# 3100: a test of joins fails if its servers stand still for 2 s

**Found by** repeating the gateway's tests with the race detector, on three cores that also ran browsers and other packages' tests. `TestRejoiningWithoutAGoodbyeLeavesOneParticipant` failed once, with a close frame and no message.

**Likely cause.** A gateway that hears neither the store nor a worker hangs up on an undecided join, as it should, and the test's client takes that for a failure. The failed run's logs were lost. A pause of the store and the worker for 3 s gave the same error.

**What failed.** We had that client repeat its join, as the protocol asks. The gateway then refused the next dial with 503, which is right too. Every dial of these tests would need a retry, and that would hide real refusals.

**Not changed.** The queue of tests gives each job its own cores.
