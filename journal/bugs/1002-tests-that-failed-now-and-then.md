# 1002. The store's tests failed on a busy machine

**Found by** CI, which refused a submission for a test of `internal/store` whose name was cut off, and by two full runs with 30% of the CPU stolen.

**Showed as** a killed worker's rooms that moved after 2.0 and 3.1 s in `TestSlowQuorumKeepsItsLeader`, fake workers that were failed in three other tests, and a loop of restarts that ran for minutes.

**Causes.** The tests' own preconditions broke.

- A fake worker whose process stands still for 300 ms is rightly failed. The tests then waited for its acknowledgements.
- Two workers of two that stall together look like a partition, so for 3 s a verdict needs a gateway's word, which the tests' gateway never gave. That fits the late verdicts, though those runs did not log the guard.
  `TestACrashJustAfterAllWorkersStalledWaitsOnlyForAGateway` shows the wait, and that a report ends it within 50 ms. We had guessed that the leader's own stalls held up the verdict, but a closed link needs no silence.
- A stall of 200 ms causes an election, and many tests counted on who leads.
- A node that has starved as the leader is no heir for five minutes. By reading, that was the loop.

**Fix.** Whole nodes now run under `testing/synctest`, on a network in memory, with real files. Every test of the two packages that has a limit of time does so, with the same limit, and so do most that count on a leader.
The test of a killed leader no longer allows two slow elections in seven.
Beside real processes, a fake worker now announces that its next heartbeat may be late. Where a test looks for needless verdicts it is punctual, and may lose its rooms only if it measured a silence of its own.

**What failed.** Under the race detector, Go 1.26 crashed in `runtime.(*timer).maybeRunChan`, since two threads can use one bubble's race context at once. Each such test therefore runs in a child process with one thread.
The meter of starvation also read the real machine's stolen time, and now has a virtual form.

**Cost.** Virtual time does not see CPU, and its slow disk holds up only the log's writes. `TestARoundCopiesNoLogThatIsRead` and `TestALeaderWhoseSyncsHangHoldsUpNoChange` cover those two gaps.
The tests still draw random ids, so no two runs are the same.

**Left.** This number also lists tests of browsers, of media and of the harness that each failed once or twice. This change does not touch them.
