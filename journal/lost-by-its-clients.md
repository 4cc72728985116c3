# A worker that only its clients have lost

## The problem

Such a worker is healthy to every other server, so its rooms move only on the word of their people. That took 880 ms for Go clients. Nobody had timed browsers, and they took 1.5 s:
the SDK needed two samples of its statistics, and then 600 ms in which video or an ICE check went unanswered. A browser that only watches sends such a check every 2.5 s or more.

The wait was long because silence has three causes. The room may be quiet, the worker may be standing still for the 450 ms that the store excuses, or the way to it may be lost.

## Options

| Option | Verdict |
| --- | --- |
| Wait 300 ms in place of 600 | [Tried before](after-the-claim.md#quicker-evidence-tried-and-not-kept-yet): 650 ms. It could empty a worker that only stood still, and does nothing for a browser that only watches |
| The client tells its standby, or checks it and its owner side by side | Not built. A page cannot make a browser send a check, so only Go clients would gain |
| The owner reports the people whose feedback has stopped | Not built. It needs a new message to the store, and cannot tell its own loss from an office's Wi-Fi that is down for a moment |
| **At a stall, the client asks the worker to send something by both paths** | Chosen. The message existed, for the turn to a relay |

When steady media has stopped for 150 ms, the client asks for a probe. If the worker's answer comes by way of the gateway, and none of its three RTCP reports within 120 ms of that, the client reports it lost.
A worker that stands still sends no answer, and a client whose own network is down gets none, so neither gives evidence. No server changed. The old rule stays for media that was not steady.

## What it gains

These ran on four cores of a busy machine. All runs are listed, in ms.

| | Before | After |
| --- | --- | --- |
| About 100 Go clients with no delay, in turns: gap p50 | 879, 883, 829 | 509, 492, 547 |
| Their gap p99 | 913, 992, 880 | 523, 537, 555 |
| Chromium and Firefox 80 ms away, four calls: sound | 1,486 to 1,669 | 720 to 780 |
| Their picture | 1,023 to 1,533 | 833 to 933 |

For Go clients, 150 ms are the stall, 120 the margin, and 150 the store's wait for the other gateways' reports. The drain and the first frame take the last 90.
The browsers add two round trips, and their picture then waits for repairs or a keyframe, since a drain fetches nothing.

The price is one request, one `Route` and three reports for each listener whenever all of a room's media stops, as when its only talker mutes.
