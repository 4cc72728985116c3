# 1623. A stream that never began was called finished

**Found by** a model that tested the clients and connectors.

**Showed as** `finished`, with no problem, for a stream to a closed port that was stopped after 7 s.

**Cause.** A stream has no files by which a finisher could tell, and the log forgot at the stop that it had never been active.

**Fix.** The stop of a stream that is still `starting` leaves it nothing to finish, so it fails with its last problem.

**Tests.** `TestAStreamThatWasNeverActiveFailsAtItsStop`. The finder's script now passes.

**Cost.** A working stream that is stopped in its first 4 s fails too.
