# 3020. A test failed with "text file busy"

It was seen once, and which test it was is lost. Linux refuses to run a file that anybody has open for writing. We found two ways to that, and closed both.

**A script that was written while another goroutine forked.** The child has a copy of every descriptor until its own exec. Four tests wrote a script and ran it at once, beside tests that start servers.
Eight goroutines that each write and run 50 scripts failed about 60 times in 2,000. `clustertest.Script` holds `syscall.ForkLock` while the file is open, and `TestAScriptRunsThoughOthersForkMeanwhile` then fails never.

**Several jobs that each link lantern.** Go writes a tool into its cache in place, so one job can be told a path that another still has open. `make test` links it beforehand, but the targets for a part of the tests did not.
The queue now does. We read this one in Go's source, and did not see it happen.
