# Replays after a crash

## The problem

A crash loses the replay windows. The successor refused packets over 400 ms old, and only for a second, lest it shut out a stream whose
timestamps had broken. So somebody who could forge a publisher's address had only to wait. `TestAudioThatIsSentAgainAfterACrashIsNotPlayed` had 69 of 200
frames played again on real processes, and `TestNothingIsPlayedAgainAfterACrash` up to 300 of 400 packets.

## Options

| Option | Why not |
| --- | --- |
| Log a ceiling for each inbound stream, as for outbound ones | The publisher would have to jump to it, and a browser cannot be told to |
| The client names its next index when it resumes | A browser's page does not know it |
| A challenge | Audio has none. A keyframe or a repair can be replayed like anything else |
| New keys after every crash | A handshake for everybody, in the middle of the gap |
| Let a stream in after some seconds, and log every stream that often | Thousands of writes a second in a fleet, and a hole again after a store outage |
| **Refuse what was due before the takeover, with no time limit; new keys only for a stream that stays refused** | |

The log ties each stream's timestamps to when they would arrive with the least delay. No packet can have reached the old owner sooner than that, so
whatever was forwarded was due before the takeover. Live packets are captured after it, and a queue on the way does not change when they were due.
The old prediction came from any one packet, good to 200 ms. It now comes from the quickest in half a second, and is corrected when a packet beats it by 10 ms.

A live stream can look like a replay: its timestamps broke just at the crash, or the store came back with a clock that is ahead. We tried for some time to
tell the two apart, and concluded that they can be the same bytes at the same times. So after 500 ms of refusals the worker asks that one client for a new
transport, under which there is nothing to replay. An attacker gains one handshake.

## The price, and what is left

- Audio that was due within 10 ms after the takeover is refused though it is live: one frame at most, of a client that came back that quickly.
- Browsers stop a muted microphone's clock, so such a stream is [judged by its index](bugs/048-unmute-after-a-crash.md).
- A keyframe is let in from 30 ms before the takeover. Publishers make one the moment they hear of it, and losing that to a drifting clock would cost every viewer a request's round trip.
- A stream that began in the half second before the crash is not in the log, and is not judged.
- An owner that is cut off goes on forwarding until its clients move. Those packets are due after the takeover, and only a live packet's transport-wide number rules them out. Putting the fence
  at the client's first check would close that, but would cost half of all clients a frame in every crash.
