# 1800. A store node that had stopped could still have its ports

**Found by** a run of CI on crowded cores.

**Showed as** `TestBatchReadAsATermEndsIsKept`, which hung for 20 minutes while it restarted a node. The node had returned an error, but the test waited on, so the error was never printed.
A loop of such restarts on crowded cores then failed once in 1,526, with "address already in use" for `--peer-listen`.

**Cause.** Neither of a node's listeners was waited for. The peers' server closes its listener only once its goroutine has run, and `link.Serve` returned when `Accept` failed, which can be before `Close` has freed the port.
The loop showed the first. That CI met the second is an inference, since its node had been serving its peers' port. A real node opens that port again when its Raft member restarts, or takes its peers' list of nodes, and would have exited.

**Fix.** Both are waited for. A restart in a test now fails as soon as the node returns.

**Wrong guess.** We took the peers' server to be safe, by reading, until the loop named its port.

**Test.** `TestThePortIsFreeWhenServeReturns` failed without the fix. The peers' port has no test, since none can hold that goroutine back.

**Cost.** None.
