# 1. No gateway started on Linux before 6.17

**Found by** a model that checked our assumptions against the sources of Go and Linux, and then booted Debian 12's kernel under emulation.

**Showed as** `setsockopt: protocol not available` and exit status 1 from every gateway, and so from `lantern dev`.

**Cause.** Since Go 1.24 a listener is a multipath TCP socket. The cure for the [link stall](../link-stall.md) sets `TCP_MAXSEG` on the
gateway's listener, and multipath sockets have taken that option only since 6.17. Every machine that we had used ran 6.18 or later.

**Fix.** `godebug multipathtcp=0` in `go.mod`. It covers every listener of every role, also those that are yet to be written, which
`SetMultipathTCP(false)` on one of them would not. Ignoring the error would have brought the stall back.

The servers' other calls were read against 6.1, the oldest kernel that the README names:

| Call | Since | If it is missing |
| --- | --- | --- |
| `UDP_SEGMENT` | 4.18 | Datagrams go singly |
| `SO_MEMINFO` | 4.12 | The kernel's drops read as 0 |
| `TCP_INFO` with the least round trip | 4.6 | A copy of the log is not slowed by a queue |
| `TCP_NOTSENT_LOWAT` | 3.12 | Ignored |
| `MADV_POPULATE_WRITE` and the other advice | 5.14 | Ignored |
| `recvmmsg`, `sendmmsg`, `epoll_pwait`, `IP_PKTINFO` | 3.0 or older | |

**Test.** `TestServersListenOnPlainTCP` asks the kernel for the protocol of each listening socket of a real store node, worker and gateway.
With Go's default it finds 262 in all three. It needs no old kernel. The probe `kernel/debian` boots one under emulation, and is right with four cores.
With its four processors emulated on one core, or on three busy ones, the store was not ready within the minute that `lantern dev` allows. We did not trace that, and take it for the emulation's slowness.

**Cost.** Clients cannot use multipath TCP to a gateway. Nothing documented it.
