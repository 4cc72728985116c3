# 92. Servers outgrew a small container, and crashed under `ulimit -v`

**Found by** a model that tested unusual hosts.

**Showed as** 64 MiB more in memory than Go's limit allowed, and as `out of memory` at the start of an empty store node.

**Cause.** Both came from tuning the heap. The reserve for takeovers is memory that the runtime believes it has given back, so no limit counted it. And 4 GiB of addresses were claimed for huge pages, bounded only by the machine's memory.

**Fix.** The reserve ends where the memory limit does. The claim is halved until Linux will map twice as much, which also replaces the look at the machine's size.

**Test.** `TestTheReserveLiesWithinTheMemoryLimit`, `TestHeapFitsALimitOnAddressSpace`. Both probes are right. No real cgroup was used.

**Cost.** Near its limit a worker has no reserve, so a takeover's first allocations may be slower.

**Left.** At d490eff `hosts/memory-limit` was wrong in 2 runs of 21: a store node had 257 and 269 MiB in a container of 256, while Go counted 230.
We guessed at huge pages that stay whole when the runtime gives part of them back, and tried without them under a small limit. That saved some 8 MiB, but 1 run of 14 was still wrong, so we undid it.
In that run the nodes' heaps held 207 to 246 MiB against a limit of 230, and one node had 258 by Go's own count. So the likelier cause is that the limit is soft: with so little to free, the collector falls behind for a moment,
and the probe reads Go's count just after it has caught up. Nothing bounds a store's rooms by its memory. There is no marked test, since it shows in one run of ten.
