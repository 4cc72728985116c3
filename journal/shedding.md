# Who loses what when a loop falls behind

*This is the design of commit c2244db. [all-cores.md](all-cores.md) replaced its loops, and how steps come back.*

## The problem

Shedding treated all rooms alike, a step every 750 ms after 1.5 s. Meanwhile the kernel dropped audio and video alike. One of three full workers killed left everybody
1 to 13% of their frames. One publisher at 100 Mbit/s left ten other rooms 20 to 33% of theirs. Publishers went on sending the layers that nobody was given.

`plane/triage_test.go` plays one loop in virtual time, with a kernel queue that overflows. Each viewer has a talker, a large tile and a small one. Usable within 400 ms, in percent:

| Load | Who | Audio | Large tile | Small tile |
| --- | --- | --- | --- | --- |
| A takeover brings it to 1.3 times the loop | Everybody | 99.7 | 99.7 | 7 |
| New meetings bring it to 1.2 times | Those in progress | 100 | 100 | 100 |
| | The new ones | 99.8 | 99.6 | 11 |
| Four rooms within their caps bring it to 1.3 times | The others | 100 | 100 | 100 |
| | Those four | 100 | 7 | 2 |

## What each change was for

- **Input first.** A pass that leaves input waiting sends 128 packets of video, and any other 2,048. Rooms that miss their turn keep their place. So overload shows as late video, which
  can be measured and dropped, and not as lost audio. The price is video that waits 50 to 120 ms on a loop that is only just full, as passes alternate between reading and sending.
- **No waiting once there is harm.** The 1.5 s is there to outlast a takeover's keyframes. Dropped input, or video 150 ms late, needs no more proof.
- **Steps that take nothing are skipped.** A room with one layer and one tile went through five of them, which took 5 s.
- **The main tile keeps its frames** until all others are gone. It used to lose three in four at the third step.
- **Culprits first.** A room's own shedder is told that it is behind, and the loop's is told that it is not, so both keep their timers and back-off.

## What went wrong on the way

| Attempt | What happened | Cure |
| --- | --- | --- |
| A step in every window that shows harm | Large tiles 72%. A backlog takes seconds to drain at 87% load, so it went on to pause them | No step while the wait for a turn is falling |
| Judging a step by the slots that are playing | Still 74%. Slots that had just been stopped, or awaited a keyframe, made the next useful step seem to be the last | Judge by subscriptions |
| Going on to everybody as soon as newcomers had nothing left | Meetings in progress lost 18% of their small tiles, to input that had overflowed before the cure | Culprits' steps get 1.5 s |
| The same, unless the wait was below that at the last step | No better: the overflow came in a window of its own | Dropped |
| Counting a room's backlog only in passes that served it | A throttled worker with 16 HD rooms ran 2.6 s late and never shed: each room was behind half of the time, and the loop never | With more than two behind, the wait is the loop's. Then 92% of frames were usable, from 33% |
| Stopping slots at once, and acting on one late window | In `full-fleet-kill`, 2 runs of 6 had gaps of 470 to 770 ms for a whole worker. Those whose forwarding stayed near 150 ms had none, so we take it that a hiccup set off a step, whose keyframes were the gap | Slots play on until their keyframe, publishers are told 1.25 s later, and harm needs two windows |
| The last step for all rooms at once | Not run. 5% too much load would blank every screen | An eighth of the rooms at a time |

A room that leaves its loop idle by shedding got a step back each second, and overloaded it again, for ever. That wait now doubles too, to 8 s.

## When the input alone is too much

`scenarios/bench/overload-worker.yaml` at half of its CPU never recovered: over a second of input stood in the socket, and audio was read behind it. Every packet that the kernel dropped was
also asked for again at each round trip. A loop with unread input now asks for nothing twice, stops upper layers at once, and drops the whole queue after 400 ms.
The audio gap's median went from 3,670 ms to 455 and 197, in single runs on a busy machine; the three changes were not measured apart there. At 30%, without the last, nothing helped.

## What is left

With HD, audio and input are much of a worker's CPU, and shedding reaches neither. So at half of its CPU a worker keeps audio and some main tiles, a sixth of its packets, and at a third it loses audio too.
A room that is too heavy by itself, with one layer and one tile, is paused for all its viewers on that loop, though most would fit.
The main tile is the largest, so a viewer that keeps changing sizes pays a keyframe for each change at steps 4 and 5.

In the whole fleet at commit 9cddfb3, 60,899 tile-seconds were paused. Of 101 log lines that show a paused tile, 76 have no downlink estimate, and so are shedding, most of them on three workers. One of those
had a core that lost 160 ms in 250 again and again. Shedding left no line of its own, so the reasons are not known. A room now logs when its layers change.

## A full fleet loses a worker

`scenarios/full-fleet-kill.yaml` has three workers of one core, and a crowd that keeps trying to join. It was mostly a matter of admission. Runs are on 14 quiet cores, but for the six on an idle machine of 32.

| Build | People let in | Early rooms' audio, first tile, % | Outcome |
| --- | --- | --- | --- |
| Seats only | 4,192 | Not read; 16% of all frames | Collapse at 10 s |
| Rooms refused by load, and joins not | 2,680 | Not read; 58% of all frames | Collapse at 17 s |
| Joins refused at 0.9 | 1,205; 998 | 99.9, 99.9; not read | Bystanders' gaps of 290 ms; 950 with 18% stolen |
| At 0.8, or 0.72, on the idle machine | 1,045 to 1,555 | At least 99.9, 99.2 | 4 of 6 passed |
| At 0.8, with the margin waived after a failure | 1,881; 2,279 | 95, 76; 83, 65 | The kill reopened the fleet |
| Kept full through a failure | 1,432; 1,504 | 99.8, 98.3; 99.9, 99.9 | Some 400 came in at one dip, and made gaps |
| **And joins paced after it was full** | 886; 986 | 99.97, 99.96; 99.97, 99.97 | No gap over its limit |

The last two runs still failed the check of logs, for rooms that had ended empty and were opened again under the same name, which the checker now allows, and one had an unanswered request that was not traced.

One more run, at commit bc2d7af, while the test suite loaded the machine's other cores, **failed**: 892 people, and 98.0% and 92.4%. The kill itself passed, with bystanders at 93 ms. Nine seconds later,
with nobody joining, one survivor fell behind, with gaps of up to 2.7 s, and three joins went unanswered. The cause was not found, so the scenario has yet to exit 0 on this build.
