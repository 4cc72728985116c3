# The user's own network, devices and windows

## A change of address

`test/network.test.ts` kills every socket that the browser has used, and lets new ones work. Sound stopped for 8.9 s in Chromium and
13.8 s in Firefox: the browser took 5 s or more to say `disconnected`, and the SDK then waited 3 s to build a new connection. But
signalling was back within a second, and that is the sign. A resume under the same epoch while no frames come now restarts ICE toward the
same worker, with the same remote credentials, which both browsers accept. It takes 0.81 and 0.86 s, of which 0.6 is noticing.

A wrong guess is cheap, as the old pair stays in use until a new one works. A new connection would have needed the store and a keyframe of everybody.

By reading, `state` could stay `reconnecting` afterwards because the report of a lost worker was withdrawn by a chain of timers, which any early
return broke. Arriving frames now withdraw it.

## Sleep

Somebody who had been away for 30 s was told `gone`. The client cannot decide to come back: she may have joined from her phone since, and
would be thrown off it, or the meeting may be over, and she would start another with her microphone on. The owner knows both, so it answers
`REJOIN` when neither has happened. The mark is in the room's state and not in its log, which reaches back only a minute. After 60 s with
everything cut, Chromium had media both ways in under 4.8 s, in one run.

## A muted microphone

A disabled track still sends silence, 50 packets a second. Setting its encoding inactive stopped that in Chromium, and Firefox ignored it (60 packets
in 1.2 s). Taking the track off the sender works in both. We feared for the timestamps, by which a successor tells replays. At the listener they
stayed within 30 ms of the clock across a mute.

## Layers

A sender's layers are fixed when it is made, and so are a track's in the room. A camera that shrinks keeps them, with fewer active. One that grows
could be scaled down to what was declared, which keeps its id and wastes the better camera for the rest of the call. It is published anew instead, and
the application keeps the same `Publication`. No event tells of a change of size, so it is read twice a second.

## Windows

The SDK asked its own document whether an element could be seen. It now asks the element's, with that window's observers. Our first test moved
the element to a pop-up, and passed on the old code too, for a reason that we did not find. Real Document Picture-in-Picture shows the fault.
With an observer for each element, two that appeared together reported in either order, and the second could take the last slot. Their reports are now batched.

## Not done

- A return within 2 s of a long outage. Signalling was back after 2.4 s in Chromium (30 s of refused connections), and after 0.2 and 3.8 s in Firefox
  (40 and 55 s). Our own back-off is up to 2 s, and browsers delay WebSockets after failures. Asking `/readyz` first would spare those failures, but a
  content security policy that allows only `wss:` blocks it, and behind a proxy the answer is opaque.
- Finding out before the join that a browser gives no contributing sources. Only a received frame shows it.
