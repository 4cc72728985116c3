# 502. Three ways for the tests to fail with nothing wrong in the product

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

At a load average over 200 on 32 cores, three more tests failed. In the one whose logs we read, workers had stood still for up to 790 ms and were rightly replaced. We changed none of the three.
