# Recording by API

## The problem

Recording was an example program that an app had to start, watch and announce by itself. The example app spent 60 lines on that, and still lost the rest of a meeting when
the process died. It wrote only tracks, only to a local folder, and only 32 of each kind. Somebody who tried lantern as a new user named recording as the third reason not to adopt it.

Unless a figure is given, an option below was rejected by reading and not by a trial.

## How a recording finds a recorder

| Option | Verdict |
| --- | --- |
| Workers are given the recorders' addresses, as they are the relays' | Every change of the pool would touch 300 workers, and workers would need the recorders' loads |
| Owners tell gateways over their links | An ended meeting has no sessions, so its worker may have no link, and that is when a finisher is needed |
| A committed flag in the store's table | It changes the batch format, and each question would walk 40,000 rooms |
| **The owner repeats a hint to the store's leader, and recorders poll that through any gateway** | Chosen. The leader keeps a name for a second. A new leader, a new owner and a lost message need no handling |

The hint decides nothing. An entry in the room's log gives the recording to the first recorder that reports. The leader hands each mention to one recorder only, and four at a time,
so the recordings of a dead recorder spread over the others. An idle recorder asks five times a second, and a recording reports every 0.7 s. Each costs the store one call, and only a change is logged.

A recorder counts as alive while it reports, or while its media connection sends feedback. With reports alone, the loss of all gateways would have stopped every recording, while the calls went on.

## Why a woken recorder can overwrite nothing

No lease protects the storage, since a process can stand still between any check and its write.

| What is written | Protection |
| --- | --- |
| Media and manifests | Each take has a folder of its own. Its name has a time and a random number, since a new era can repeat a part's number |
| The plan and the finished files | They are written once, by a hard link or `If-None-Match`. The plan fixes how many bytes of each part count, so two finishers make the same files |
| The live playlist | Compare-and-swap. In a folder, `flock` would stay with a process that stands still. So a writer makes its draft, removes all others, reads, and renames |
| A stream | A recorder never connects twice. After any failure it gives the recording up, and takes it again like any other |

That last rule is the only recovery that a recorder has. A dead ffmpeg, a lost session, a refused stream and a full backlog all end the part.

An S3 multipart upload takes pieces of 5 MB or more, which is 20 minutes of one voice. So a growing file is a folder of small objects, and finishing copies them. minio-go was chosen over simples3,
whose upload has no conditions, and over the AWS SDK, which is many modules. It adds 11 small ones, and is never allowed to ask for an instance's role.

## The programme

ffmpeg's inputs are fixed when it starts, and a meeting's tracks come and go, change codec and size, and fall silent. So one ffmpeg decodes each codec to raw pictures, Go mixes the sound with pion/opus,
and a last ffmpeg encodes exactly 30 pictures and 48,000 samples for each second of the room's clock. Sound and picture cannot drift, because neither has timestamps by then.
The copying through pipes is within the recorder's own 0.14 cores, beside 0.45 for ffmpeg. With 49 open microphones the recorder takes 0.40. [Layouts](layouts.md) came later.

A still screen sends one frame, so the decoder must hold none back. With IVF input and no parser, ffmpeg 5.1 and 9.0 both put each picture out within 10 ms. The `fps` filter would have waited for the next frame.

Three things went wrong at the seams between parts. The test plays sound without regard to its timestamps, as simple players do.

| Attempt | Result |
| --- | --- |
| Join transport streams, and let ffmpeg even out the jumps | It overlapped the sound at each seam, and then complained of the file's timestamps |
| The concat demuxer, with each part as long as its sound | MP4 was right. HLS was 30, 50 and 90 ms out in its three parts |
| Segments of 48 pictures, which is exactly 75 AAC frames, and the encoder's first frame in place of 21 ms of sound | Both were within 10 ms at nearly every flash, and 30 ms at worst. Chosen |

A part that ends in a planned handover can still have 21 ms more sound than picture, which only matters to an HLS player that ignores a discontinuity.

## Wrong guesses

- We took an answer to an ICE check for media. A store outage just then left a recording `active` with no keys. It now needs the handshake and its first subscriptions.
- We took an accepted RTMP connection for a working stream. MediaMTX reads 2 s before it refuses a key, so a mistyped key was `active` and `interrupted` in turn for ever. A new stream must now last 4 s.
- We took a worker that is heard for media that arrives: see [bug 760](bugs/760-unlisted-holes.md).
- Reads were first under `/v1/rooms/ROOM/recordings`. Behind a proxy that decodes paths, a read of the room `x/recordings` then reached the recordings of `x`. The last release allows that name, so the reads moved.

## Not done

- A planned handover leaves a hole of about a second. Starting the successor first would close it, but needs overlapping parts.
- A recording is not finished if [both its log and its recorder](bugs/1475-a-recording-was-never-finished.md) are lost.
