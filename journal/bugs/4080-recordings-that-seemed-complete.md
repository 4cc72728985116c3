# 4080. Three recordings that seemed complete

**Found by** three models that used recordings as customers do.

| Showed as | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| A stream whose recorder was away for 12 s finished with no hole | Holes came from the parts, of which a stream has none. Its empty result also replaced the owner's list | The owner lists each time that a stream is interrupted, from when its recorder was last heard, and any wait for its first recorder. It keeps that list at the end | `recording.TestAStreamListsEachTimeThatItWasOut` |
| The egress of a microphone that stayed muted was `EGRESS_COMPLETE`, with no file | Only a recording with no manifest counted as empty | A recording with no file has `failed`, and `recording.json` says so too | `parts.TestARecordingWithNoFileHasFailed` |
| A finished playlist had new segments in its middle, which RFC 8216 forbids | A replaced recorder had stored them late. The live playlist left them out, and the finished one was written afresh | `index.m3u8` only grows at its end. If it lacks any segment, `recording.m3u8` has them all and is the first of `files`, and the file `index.m3u8` lists what it lacks | `parts.TestAPlaylistOnlyGrowsAtItsEnd` |

A late write of an older manifest could also have shortened the live playlist. That was found by reading, and is refused now.

Listing the late segments only as a hole would have needed no second playlist. But after an outage of the storage they can be ten minutes of the meeting.

**Limit.** A stream's hole begins when its recorder notices that the server has gone. If the server falls silent, that can take 10 s.
