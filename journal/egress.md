# LiveKit's Egress on top of recordings

## The problem

An app that came from LiveKit stopped at its first `startRoomCompositeEgress`, and its billing waited for an `egress_ended` that never came. No option below was timed: each was settled by reading.

## An egress is a recording

Each call becomes admin calls, as the room service's do, so the room's log decides everything and a gateway keeps nothing. Three things were missing from a recording, and they were added for every app.

| Needed | Option | Verdict |
| --- | --- | --- |
| To find an egress by its id alone | A table of ids in the store | A second place to keep in step with the log |
| | **The room's name inside the id** | Chosen. Ids get long with long names |
| To tell an egress in a webhook | Send `egress_*` for every recording | Apps of the last release read `lantern_recording_*` |
| | **A `label` that the log keeps** | Chosen. It also holds the sids of the meeting and the track, which are gone by the time of `egress_ended` |
| One track | Record all, and show the one | It would store people whom the app did not ask for |
| | **A `track` in the wish** | Chosen. The room stops the recording when the track ends, also after a takeover |

## Where files go

LiveKit lets each request name a bucket, its key and a path. Here a request's key would have to lie in the room's log, and any app could make a recorder connect anywhere. A free path in the operator's storage
would let one customer take the names in another's folder. So a bucket is refused, and only a path's last element is kept. Apps that read `location` work unchanged. One that builds a URL from its own `filepath` must change.

A stream is the other way to write somewhere. `--stream-hosts` limits it in the recorder, which is the process that connects. Its default allows any host, since the last release did.

## Sound alone

`audio_only` is what apps with voice agents ask for. A programme of sound alone would need its own way to cut segments and to join parts, and the present way took three tries to get right.
So it keeps a black picture of 64 by 36, asks for no video, and drops the picture when it is finished. An Ogg file is then made from the AAC, which costs a second lossy encoding.
