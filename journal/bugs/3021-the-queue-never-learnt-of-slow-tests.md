# 3021. The queue of tests never learnt which tests are slow

A test that takes over 5 s should get a process of its own. The queue reads the times from `go tool test2json`, which leaves them out unless it is given `-t`. So `-times` recorded only whole jobs, and each new slow test stayed in its package's batch.
The batch of `internal/e2e` had grown to 242 s under noise, with a test of 40 s in it. We saw that a recorded file had exactly one line for each job. `TestEachResultHasItsOwnTime` holds the fix.
