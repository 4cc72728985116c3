# 92. Servers outgrew a small container, and crashed under `ulimit -v`

**Found by** a model that tested unusual hosts.

**Showed as** 64 MiB more in memory than Go's limit allowed, and as `out of memory` at the start of an empty store node.

**Cause.** Both came from tuning the heap. The reserve for takeovers is memory that the runtime believes it has given back, so no limit counted it. And 4 GiB of addresses were claimed for huge pages, bounded only by the machine's memory.

**Fix.** The reserve ends where the memory limit does. The claim is halved until Linux will map twice as much, which also replaces the look at the machine's size.

**Test.** `TestTheReserveLiesWithinTheMemoryLimit`, `TestHeapFitsALimitOnAddressSpace`. Both probes are right. No real cgroup was used.

**Cost.** Near its limit a worker has no reserve, so a takeover's first allocations may be slower.
