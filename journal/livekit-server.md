# LiveKit's room service and webhooks

## The problem

A LiveKit app is half server: it makes rooms, mutes and removes people, and keeps its database by webhooks. If only its clients ran on lantern, it would still need a rewrite.
The room's rules had to stay in one place. The options below were compared by reading, and only the chosen ones were built.

## The room service

| Option | Verdict |
| --- | --- |
| Send commands to owners, as the admin API does | It would repeat that API's checks, its turns for large answers and its log of who did what |
| **Call the admin API's own handler, within the process** | Chosen. The adapter decides only what LiveKit's grants allow |

The price is that each call reads its whole room as JSON, to find ids and the meeting's `life`. On two shared cores a call took 5 to 17 ms in a room of 3, and 37 to 79 ms in one of 1,000.
A list of 1,000 rooms took 0.5 s, since each needs a read. At that rate an unfiltered list of 40,000 would outlast the library's time limit.

Twirp is a POST and an error's format, so it has no library here.

LiveKit's apps make a room and expect it to wait five minutes for its people. Ours ended after 30 s unless it was saved, and a saved room would have given its metadata to every later meeting.
So the policy gained `arrival_timeout`, which any app can use.

## Webhooks

Ours say little, and imply much: a leave ends its tracks, and an end makes everybody leave. LiveKit's spell each of those out, with the room's id and the participant's metadata.
After a crash, the successor sends what is owed from the log alone, when those people have gone from the state.

| Option | Verdict |
| --- | --- |
| Describe events from the owner's state | Wrong after any handoff with events owed |
| Replay the log from before the oldest owed event | The store keeps only the newest snapshot |
| A translator between worker and app, which reads the admin API | It would need state of its own, to know what has left |
| **Log a *scene* with the event: the people and tracks that it begins or ends** | Chosen. Only workers with this format write one, and no decision reads it |

A scene repeats the room's metadata only up to 1 KiB. At the limit of 16 KiB, 1,500 joins would have added 24 MB to one log.

One event can now be thousands of requests. The queue remembers how many the app has taken, or an endpoint that fails now and then would never see the end of a large meeting.
The end of a meeting of 1,000 reached a local endpoint in 0.5 s.
