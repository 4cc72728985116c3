# 4400: a test's node could not start again while another test forked

**Found by** a run of the store's tests on a busy machine, in which one node of `TestANodeThatTookTheOldPeersReturnsToItsOwn` was gone. The test alone then passed 757 times.

**Cause.** These tests run nodes in one process, and those in virtual time each fork a child. Until its exec, a child holds every lock and port of its parent. A node that started again in that moment found its data directory locked, and exited.
Beside a loop of forks, the test failed within three runs in each of three tries, with that message. A real store node forks nothing.

**Fix.** Both harnesses start a node again if its lock or its port is taken. One that never let go of them still fails its test, by the same time limit. A test that gives up now also says why any node has exited.
