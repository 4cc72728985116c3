# Resuming a call, and the epoch gate

## The problem

When a worker dies, 2,000 people must be receiving media from other workers within a few hundred
milliseconds, and some of them are stock browsers. A browser offers no way to set SRTP keys, and does
not notice for itself: `iceConnectionState` went to `disconnected` 5 to 9 s after we killed its peer.
And a worker that was only paused may wake and go on sending, with keys that are still good.

## What others do

From reading their source. None of these servers keeps an SRTP context across a crash.

| System | ICE restart | After a crash | Source |
| --- | --- | --- | --- |
| LiveKit | Part of a resume, which needs the participant in the server's memory | The resume is refused, and the client joins anew | `livekit/livekit` pkg/service/roommanager.go, pkg/rtc/room.go; `livekit/client-sdk-js` src/room/RTCEngine.ts |
| Jitsi | Keeps the old agent until the new one connects, and 3 s more | The controller keeps the roster and rebuilds the transport. Health checks are 10 s apart | `jitsi/jitsi-videobridge` and `jitsi/jicofo`, reference.conf |
| mediasoup | Swaps the credentials, and honours the old ones until the new are used | The state was in the worker's memory | `versatica/mediasoup` worker/src/RTC/IceServer.cpp |
| Janus | By renegotiation | Likewise | `meetecho/janus-gateway` src/janus.c |
| pion's demo | None: a new process takes the old port and credentials | Restores a snapshot up to 2 s old, with nothing to stop an index being used again | `pion/webrtc-zero-downtime-restart` main.go |

For all of them an ICE restart means that the *client* moved. We measured LiveKit 1.13.5 after the
loss of a node: all streams were back after 5.5 to 8.5 s if the WebSocket closed at once, and after
16.5 to 18.7 s if the client had to time out.

We use the ICE restart to move the *server*. The keys are in the room's log, so the successor needs no
handshake. The WebSocket ends on a gateway, so the client is told where to go over a connection that
is already open. The offer that a browser makes for the restart is sent nowhere.

## Ways to move a browser

Measured with Chromium 156 and Firefox ESR 153 against a prototype with two workers in one process.
The figure is the median video gap in ms (range), without detecting the failure or telling the page.

| Method | Chromium | Firefox |
| --- | --- | --- |
| **ICE restart, the browser offers** | 233 (100-301) | 41 (36-42) |
| ICE restart, by a made-up remote offer | 166 (68-267) | 52 (45-85), and its video receiver resets |
| A new ufrag in the answer to a plain offer | 233 (67-300) | `InvalidAccessError` |
| `addIceCandidate`, higher priority | 166 (100-300) | never checked |
| `addIceCandidate`, same priority | 3,733 (3,600-3,800) | not run |
| A standby candidate given in advance, lower priority | never checked | never checked |
| The same, higher priority, needed 5 s into the call | 433 (233-566) | 833 (364-1,034) |
| The same, needed 20 s into the call | never checked | not run |

Only the first is clean in both. Chromium's first four rows differ by noise: it sends its first check
5 to 265 ms after any of them. The standby candidate had looked best on paper, since it needs no
signalling at all. A drain by the chosen method, with the old worker relaying, had no keyframe, NACK
or lost packet in any trial.

Two things would have cost a keyframe or the call. Without `a=extmap-allow-mixed` in the answer,
Chromium sends a keyframe at each restart. And a DTLS `close_notify` from the old worker ended the
call in Chromium 5 times of 5, so workers and the Go client cut DTLS's write path before closing it.

## ICE credentials come in the route

The first design derived them from the resume secret and the epoch, so that a client could compute
them alone. That buys nothing. The client has to be told the address anyway, and no check can succeed
before the successor has loaded the room, which is the moment at which it sends `Attached`. So the
worker puts them in the `Route`, and no SDK needs a key derivation.

## What the Go client does to be quick

- It checks at once, and again after 20, 40, 80 and then every 160 ms. RFC 8445's retransmission
  timer of 500 ms or more would make one lost check cost more than the rest of the handoff.
- After a crash it sends its media right behind the first check, which saves its listeners a round
  trip. In a drain it waits for the answer, because the old path still works.
- Packets that overtake the end of the handshake are kept, since they hold the first keyframes.
- It pings its gateway when media stops, for the case where both failed together.

## The gate

UDP cannot be recalled, so the client has to drop an old owner's packets. What could do that:

| Fence | Result |
| --- | --- |
| ICE | Firefox drops the old address. Chromium accepted a zombie for the whole 45 s that we watched. |
| The SRTP replay window, with a jump of over 1,024 | Works only on SSRCs where the successor has sent. With audio silent, 151 of 151 zombie packets played. |
| A fresh SSRC, with MID on the packets | Chromium took the zombie's SSRC back, and it silenced the successor. |
| **The epoch as a CSRC** | It is authenticated, and a page can read it. A transform dropped 151 of 151. |

One mark serves media and control, or a client could see a new owner's roster and then an old owner's
frame. Three things followed from that, which we had not foreseen:

- **A strict gate loses packets in a drain**, when the successor's first packet overtakes the old
  owner's last. The transport-wide sequence runs on through a drain and covers all streams, so a hole
  in it says exactly whether anything is still to come. The client holds the new epoch until there is
  none, or for 60 ms. A fixed hold would add all of that to every drain's gap.
- **Media can overtake the feed.** A dropped `Feed` is a hole in the order, and the gateway believes it
  delivered. Making media wait for the new `Attached` would put the gateway on the path of every
  drain. Instead the client resumes in that rare case, and the new owner sends the events again.
- **Frames are subject to the gate too.** One that waits for a retransmission when the mark rises is
  dropped, so a drain that coincides with a loss costs that viewer a keyframe.
