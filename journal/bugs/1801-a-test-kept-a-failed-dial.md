# 1801. A test kept the connection of a failed dial

**Found by** a run of CI on crowded cores.

**Showed as** a nil pointer in `TestPeopleFollowAMoveThroughFaults`, which ended every test of its package.

**Cause.** The test's dialer kept the result of each dial, so that the test could cut it. A client dials a second gateway if the first is slow, and gives that dial up when the first answers. The dialer then kept nil.

**Fix.** It keeps only connections, as does its twin in the test of another cluster. No assertion changed, and the product was right. **Cost.** None.
