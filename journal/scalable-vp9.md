# VP9 from LiveKit's clients

## The problem

LiveKit's SDKs send VP9 as one stream with up to three spatial layers, by default as `L3T3_KEY`. The forwarder knew only simulcast, so gateways did not list VP9.
Browsers then sent VP8. The Swift SDK throws if its codec is not listed, and the Rust SDK offers no other, so those apps had no camera.

## Where the layers are told apart

| Option | Verdict |
| --- | --- |
| Forward the whole stream as one layer | No work, but a thumbnail costs as much as the largest tile |
| Have each slot drop spatial layers, as it does temporal ones | One cache, but the choice of layers, the rates, shedding and the handoff state all count on one `layer` for each size |
| Rewrite each size as plain VP9 | A keyframe's layers would have to become one superframe, whose sizes are known only when all of it has come. It cannot work under end-to-end encryption |
| **Deal the stream out to the usual layers as it arrives** | Chosen. About 60 lines, and nothing after the cache knows of it. It costs three cache entries for a packet, of which two are mostly empty |

The lowest layer receives, repairs and dates the whole stream. Every layer then gets every index: with its payload if it needs that, and otherwise empty. So a layer has holes exactly where the stream has, and a slot gives an empty packet no number.
A packet's own bits decide, with no state. It belongs to its spatial layer, and to those above unless its Z bit says that they do not depend on it. That covers `L3T3_KEY` and `L3T3`. A layer's last packet of a picture gets the marker.

**A trap.** An encoder that has dropped its top layer still sends keyframes that the top layer would need. If those counted as signs of life, its viewers would go back to it at each keyframe, and freeze for 500 ms. So only a layer's own packets count.

A viewer changes layers at a keyframe, as with simulcast. Full `L3T3` could go down without one, which was not built, since no SDK asks for that mode by default.

## Viewers who cannot play it

LiveKit's server has the publisher add a second track, in a backup codec. We already had [a track that changes its codec](codecs.md), so a LiveKit client's track is one of VP8 with VP9 as its better codec.
A foreign client cannot be told to change, but libwebrtc sends the first codec of an answer. So when somebody cannot play VP9, the gateway asks for an offer, and answers with VP8 first.

libwebrtc then replaces the scalability mode, which VP8 lacks, by one with a single size. By our reading it keeps that, so the track never changes back. Its viewers all get the full size from then on.
That is worse than the simulcast which such a browser sent before, and better than a viewer with no picture. The change waits for up to 2 s, because a LiveKit client counts as unable until it has negotiated a section that receives video.

## What the real clients did

| Client | Result |
| --- | --- |
| Chromium, `L3T3_KEY` and `L3T3`, at 960 pixels | Chromium and Firefox on `livekit-client` got 240, 480 and 960 pixels as they asked, through a drain and a crash. Our SDK in both and the Go client played it. It changed to VP8 with one peer connection and with two |
| `rtc-node` | It offers only VP9, so its track has no fallback. It lists two streams, largest first, and sent one spatial layer in the first |

**A wrong guess:** that a client whose simulcast is refused stops naming its stream. The Rust SDK went on sending its RID, and its packets matched no layer. So the first RID now names the whole stream.

ffmpeg's own VP9 decoder returns a picture for each spatial layer of a superframe. `libvpx-vp9` returns only the last.

**Not run:** Safari, the SDKs for phones, and scalable VP9 under end-to-end encryption. The Go SDK's VP9, and AV1 from any of these clients, are still not taken.
