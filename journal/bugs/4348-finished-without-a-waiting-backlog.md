# 4348. A recording was finished without a backlog that was still being stored

**Found by** a model that left 24 KB free on the storage's disk, and restarted the recorder with its spool.

**Showed as** an HLS recording that was `finished` with a hole of 17 s. Its segments landed under `late/` once there was space.

**Cause.** A finisher waits for parts that show a pulse. A writer gave one only during a try that lasted half a second, and a try on a full disk fails at once. The small files of finishing still fitted.

**Fix.** The pulse lasts from a round's first try until it is stored, for a writer and for a spool.

**Test.** `parts.TestAFinisherWaitsForABacklogThatIsRefusedAtOnce` failed for both before.

**Cost.** Two small writes a second for each part whose round is failing.
