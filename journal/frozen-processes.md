# Frozen relays and gateways

## The problem

The kernel goes on serving a frozen process's sockets. A frozen relay kept half of its shared port, so LiveKit's clients lost media for between 2.5 s and over a minute, and each reconnection had an even chance of meeting it again.
A frozen gateway kept its WebSockets open, and LiveKit's Go SDK sent data into it for 35 s.

## Relays

**A wrong guess:** that gateways should stop handing out a relay that does not answer. They hand out a pool's address, and the kernel chooses the relay.

| Option | Verdict |
| --- | --- |
| A kernel timer kills a relay that stands still | Not built. A stall of the whole machine would kill both relays and close the port, which ends ffmpeg's stream |
| The healthy relay steers the port with a BPF program | Not built. The program names sockets by places that change whenever one closes |
| The healthy relay kills the frozen one | Not built. It needs a supervisor, and a shared process namespace |
| **The healthy relay withdraws the frozen one's sockets** | Built |

Relays pass each other copies of their sockets over a Unix socket, and then heartbeats. After seven missed ones, the watcher connects the UDP sockets to themselves, as a stopping relay does, and shuts the listeners down.
Only a relay that runs and serves can do that, so the port stays open. Linux does not take a UDP socket back into a port, so the relay that wakes puts new ones behind the same descriptors.

The longest gaps in ms, from `TestMeasureEachProcessFailing` on three cores. The earlier figures are from 32 cores, and were not taken in turns with these.

| | Chromium | Firefox | Node | Go |
| --- | --- | --- | --- | --- |
| Before, the worst of three | 4,801 | 18,774 | Over a minute | 36,564 |
| After | 736, 798, 659 | 705, 753, 783 | 731, 685, 712 | 900, 1,434, 681 |

No client joined again. **Left:** a frozen relay holds copies of its sibling's sockets. If that sibling then crashes, its share of the port stays dead until the frozen one wakes or is killed.

## Gateways

Of the Go SDK's 35 s, the worker takes 10 to give up the gateway's link and 10 more to end the stay. The SDK's own ICE timeouts are the other 15. It ignores the ping timeout that a server states, and acts sooner only if its WebSocket closes.

| Option | Data is back after | Verdict |
| --- | --- | --- |
| A POSIX timer sends SIGKILL unless the gateway renews it (d4693549†, removed in e331c394†) | 4.9, 5.1, 5.2 s | An outside check found that a container's first process is immune to it. It also did nothing for a frozen machine, left no log line, and could be armed by any client |
| The worker ends the stay when DTLS goes unanswered | About 23 s, by reckoning | Not built |
| The worker sends a DTLS alert that the gateway has sealed beforehand | | Not built. The SDK reconnects only when ICE has failed, and not when its connection is closed |
| **The gateway speaks every second, and the proxy has a short idle timeout** | 5.0, 5.2, 5.1 s behind HAProxy | Built. It does not depend on the gateway's machine, but needs a proxy |

nginx uses one timeout for that and for the wait for a join, so it has 15 s. That was not measured.
