# 4661. The kernel kept gigabytes for a gateway's slow readers

**Found by** a model that fixed [bug 4100](4100-small-events-took-gigabytes.md). The case that showed that bug had cut the kernel's buffers down, and so could not show it.

**Showed as** 2,247 MiB in send buffers beside a process of 341 MiB, when a room of 3,000 used its burst of messages. A cgroup counts both.

**Cause.** Linux lets each connection's send buffer grow to 4 MB, whether or not the peer reads.

**Fix.** Clients' connections have a `TCP_NOTSENT_LOWAT` of 32 KiB (c3643759). The same run now has 160 MiB there.

**Cost.** A slow client reaches its 4 MiB sooner, since the kernel no longer holds as much again.

**Test.** `tcp.TestTheKernelKeepsLittleForAPeerThatDoesNotRead` found 3.85 MB without the option.
