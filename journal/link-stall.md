# A kill that took 3.4 s

## The problem

In 2 of 72 kills in `scenarios/bench/recovery-light-kill.yaml`, on one idle 32-core machine, the gap p99 was 3.4 s in place of about 170 ms. Half of the people
were back after 1.2 s, when a gateway has its clients try elsewhere, and the rest just after 3 s, when it gave up a silent link. So one link to the
successor had stalled. Giving links up after 1.2 s bounded the harm, and cured nothing.

## Wrong guesses

| Guess | Why it was wrong |
| --- | --- |
| A lost edge or wake-up in `internal/tick`, which was new | The gateway's socket was empty throughout the stall |
| Segments dropped at a full receive buffer, then TCP's back-off. The steps of 200, 400, 800 and 1,600 ms add up to 3 s | Nothing was dropped or resent |
| A stress test would show it | 4,655 bursts of 300 to 800 KB to slow readers: none took 190 ms. About 400 lighter kills showed nothing either |

## The cause

A build that ran `ss -tinmo` whenever a link left a question unanswered caught one in its first 12 kills. The worker's end, after 832 ms:

    timer:(persist,168ms,0) mss:59904 snd_wnd:52224 notsent:194205 rwnd_limited:832ms

The window was open, but smaller than one segment, and Linux does not split a segment to fit. Loopback's segments have up to 64 KiB, and the gateway's kernel had
narrowed its window, as it does when small packets take much memory for their bytes. The persist timer is meant to end such a wait after 200 ms. It had never fired,
since every packet from the gateway starts it again, and the gateway went on sending requests.

So it needs large segments (loopback, or a network with an MTU near 64 KiB), a burst of many small writes, and a peer that keeps talking. Any link could do it, and so could
a client's connection through a proxy on the same machine.

## The cure

| Option | |
| --- | --- |
| A large fixed receive buffer | Capped by `net.core.rmem_max`, and turns the kernel's own sizing off. Not built |
| Sending nothing to a silent peer | Leaves a stall of 200 ms, which is a freeze. Not built |
| **Segments of 4 KiB at most** (`internal/tcp`) | One end sets it for both directions. It changes nothing at an MTU of 1,500 |

`TestABurstPassesANarrowedWindowWhileTheReceiverKeepsTalking` narrows the window by hand. Without the limit it stalled for its whole 5 s in 4 of 4 runs.

With the limit, the worst of 30 kills on the same kind of machine had a gap p99 of 189 ms. At the old rate those would have shown a stall only about two times in three,
so the test is the stronger evidence.

The lesson: ask the kernel what it is waiting for. Two rounds of reading code found nothing, and one line of `ss` was the answer.
