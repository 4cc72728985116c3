# 502. Five ways for the tests to fail with nothing wrong in the product

**Found by** a run of CI that failed, and by running the suite again beside other work.

**A full disk.** Ten tests failed within two minutes. Seven said `no space left on device`, and three had rooms refused or never made, which is what a store does when its disks are short.
We looked for a test that fills the disk, and found none: sampled every 5 s from cold caches, the build cache reached 3.0 GB, the checkout 0.6 GB and temporary files 1.6 GB.
So something else had used the space, most likely our own clones and clusters on that machine. That is a guess, since the machine was gone. CONTRIBUTING.md now says what the tests need.

**A runner too many.** `TestOnlyAClientsFirstMessageIsUrgent` served a stopped queue without being counted as its runner. The count went below 0, and the next job started a real one, which raced with the test.
It failed in 71 runs of 20,000, and in none of 20,000 since. A model that did not write the change checked it.

**A cut that leaked.** `TestAnIsolatedProcessLearnsNoWayAroundTheCut` saw an isolated gateway reach the store. The harness finds who dialled a link in the kernel's list of sockets, and a link that it did not find was never cut.
With 16 clusters at once, a first look missed 21 links in 192 runs, and a second found 19 of those. We take it that the list skips entries while it changes.
The harness now looks twice. It does not hold the link for the second look, which would delay other processes' links in large scenarios, so a skipped link leaks for that long.
`TestALinkThatOneLookSkipsIsStillCut` failed before.

**A collection that stalled a fake worker.** `TestCleanRestartWithANodeDownServesAgain` failed once on an idle machine: its worker was silent for 501 ms, and was rightly replaced.
Under four times the load it or a neighbour failed in 2 runs of 12, during mark phases of 547 and 612 ms in the test's own process. A heap ballast now makes collections rare under the race detector.
That is a mitigation, and the failure on the idle machine was never tied to a collection. A model that did not write it accepted it with 1 GiB. That size stalled the first round of tests (3 of 16), so it is 128 MiB (1 of 16, in other tests).

**Ports that two processes counted through.** The store's tests chose ports by their process id, and a marked test's child could start at the same place. They now reserve them as clusters do.

With eight test processes on each core, store nodes find no quorum, and with three runs of the members' tests on eight cores `TestLaggardIsNotSentDamage` once waited in vain for its sender to notice the damage. Neither test was changed.

At a load average over 200 on 32 cores, three more tests failed. In the one whose logs we read, workers had stood still for up to 790 ms and were rightly replaced. We changed none of the three.
