# WHIP and WHEP

## The problem

Only our own two clients could connect. ffmpeg, OBS, GStreamer and standard players send one SDP offer over HTTP, take one
answer, and can be told nothing afterwards. Our handoff is built on telling clients things: a new route, new SSRCs, a need for new keys.
Our clients also do work that these cannot: they publish, choose what to watch, and say goodbye.

A [relay](relay.md) solves the route. This entry is about the rest: who acts for such a client, and what the forwarder must do differently.

## Who acts for the client

| Option | For | Against |
| --- | --- | --- |
| The gateway that took the offer keeps a session, and acts as a bot | No change to workers | That gateway's crash leaves nobody to follow the talker. Another would have to adopt the session, which needs a list of sessions somewhere and an election among gateways |
| The relay keeps the session | It lives as long as the stream | A relay would need tokens, links and decisions, and the same election among relays |
| A new kind of join, with tracks and SDP in one entry | One commit, and not three | A second way in, for which every rule of grants, removals, locks and waiting rooms must hold again |
| **A gateway acts only while it serves a request, and the room's owner does what lasts** | The owner already has fencing, a log and a successor. Nothing new is elected | The owner gains a job |

These were reasoned about, and only the last was built.

- `gateway/delegate` speaks the client protocol through an ordinary session. A POST joins, publishes each track, and detaches.
- The session's URL is the resume credential, sealed under the gateways' key. A DELETE at any gateway resumes and asks for the leave.
  Unsealed, a URL in a proxy's log would have allowed everything that the token did.
- Presence needed nothing new, since somebody with media and no signalling already stays, and goes 30 s after her media does.
  Consent checks do not count, as they can be replayed.
- `Transport.unsignalled`, `dtls_passive`, `talker_slots` and `view` are separate fields, because an adapter for another protocol will want some and not others.

Two things were found by reading the owner, before any test. It keeps the log for everybody without a session from the moment that
she lost it, so one stream would have held 26 MiB for ever. And a resume needs a position that the log still has, so a DELETE after a minute
would have been told to join again. Now nothing is kept for an unsignalled participant, and her resume may name no position.

## What a viewer sees

The owner logs a subscription for each viewer, exactly as if she had asked.

| Option | Why not |
| --- | --- |
| Choose in memory, with no entry | A drain's successor must have the same subscription before it imports the slot. Simulcast demand and the picture ids that a crash skips are both computed from logged subscriptions |
| One entry for the room, "the talker is now Ada" | Fewer writes with many viewers, but new state, and a second source for everything that reads subscriptions |

The cost is that the picture does not change during a store outage, which is what P7 says of every other change.

## What a viewer hears

A WHEP offer has one audio section, and a worker does not mix. The first plan was a subscription that follows the list of talkers.
That list keeps somebody for 0.6 to 1.2 s after she stops, so an answer would have lost its first words, and "the newest talker wins" would
have given a second of every sentence to a listener's "mm". So the choice is made for each packet, in the forwarder, with a memory
of 150 to 300 ms. It needs no write, and goes on in an outage. The holder is whichever track the slot is playing, so a drain needs no new state.

Encoders send no audio levels. Decoding Opus on the forwarding loop would cost many times the forwarding itself, so a packet of at most 10 bytes counts as silence, and any other as speech
at -45 dBov. That is just loud enough to be heard and listed, and any real talker is louder. An open microphone behind an encoder therefore always seems to talk.

## SSRCs that cannot change

A slot used to move to a new SSRC for four reasons. For a WHEP player that is the end of the stream.

| Reason | Now, for an unsignalled client |
| --- | --- |
| The jumps since the last *logged* report may be out of the receiver's reach | It keeps the SSRC. The receiver has nearly always had packets that the log never heard of. If its reports say otherwise for 12 s, its stay ends, and the player starts again |
| Skipped picture ids add up to half their range | It keeps the SSRC, as video restarts at a keyframe |
| The block is used up in a store outage | The stream stops at its ceiling, and goes on when the log raises that. P4 leaves no other way |
| Ceilings are frozen, because the store may have lost history | Its stay ends |

An idea that was not built: a successor could lead a receiver over any number of missed jumps, with one packet in each guard between the
blocks, where nobody else sends. That takes the positions of the guards in the log, and matters only after three owners in a row that deliver nothing.

## The passive DTLS role

As a server, a worker holds its last flight until the keys have committed. As a client it cannot: ffmpeg has the last word, and sends its
keyframe at once, and it makes no other on request. So the worker keeps up to 256 datagrams until the commit, and then reads them.

## Video that cannot be played

An encoder cannot be told, so everybody else is: the owner sets the participant's attribute `lantern.problem`. A new field in `Track` would have been
tidier, but needs a new event in every client. An attribute reaches released clients, the admin API and the meeting page as they are.
A B slice counts only together with a timestamp that goes back, so that synthetic or encrypted payloads cannot look like one.

Chromium showed 1.6 frames a second of a 30 fps film with B-frames. ffmpeg refuses to send such video itself, so the test sends it through GStreamer.
The same attribute reports packets that are too large, and an encoder that has kept a viewer waiting 3 s for a keyframe. x264's default interval is over 8 s.

## Repairs without RTX

MediaMTX sends NACKs, and offers no RTX. A packet built again would have another transport-wide sequence number under the same index, which P4 forbids.
So such a viewer's slot keeps its last 512 datagrams, up to 700 KB, and sends the same bytes again. With 5% of its packets dropped for 15 s, MediaMTX passed on all 450 frames,
with gaps of at most 262 and 300 ms in two runs. A trial without repairs had frozen it for 2.1 s.
Its sound then came in bursts up to 1.3 s apart, seemingly because it waits for each missing packet, and it asks for no audio again.

## What was tried by hand

| Trial | Result |
| --- | --- |
| ffmpeg 8.0, whose certificates had failed 4 handshakes of 8 | 8 of 8 connected, and the stream survived a kill, though that version sends no ICE checks |
| Firefox playing from `lantern dev`, through four kills | It played on |
| The store paused for 100 s | Publishers lost nothing. A talker slot's sound stopped after 80 s, and came back with the store. A DELETE got 202, and took effect afterwards |
| The only store node restarted | The same player's sound did not come back, since its ceilings were frozen. Its stay now ends before it falls silent |
| UDP to the relay blocked for 12 s | All five clients went on afterwards |
