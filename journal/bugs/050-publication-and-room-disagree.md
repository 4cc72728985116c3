# 50 and 111. A publication disagreed with the room

**Found by** a model that tested the SDK. Of 111 only a name was left, "unmute twice", and we found the case below from it.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A larger camera undid a moderator's mute, and had no picture in an outage | The publication gave up its id and its sender before the room had answered | It keeps both, and sends its old layers, until the feed brings its `unpublished` |
| `mute` of one's own track left it shown as live | Any event of one's own was taken for the echo of `setMuted` | An echo is told by its counter |
| `publish` after the end threw a raw error | Nothing looked at the session | It is `gone` |
| Of two `setMuted(false)` under a lasting mute, the second resolved | The first one's refusal had muted the track again, so nothing was left to ask | A refusal answers every call that waited for it |

**Test.** Four cases in `sdk/js/test/publishing.test.ts` fail without it. The probes `sdk/bigger-camera`, in both cases, and `sdk/corners` were wrong and are right.

**Cost.** None. An outage that begins between the old track's end and the new one's commit still stops that picture.
