# Taking the codecs out of the forwarder

## The problem

Nine of the forwarder's files asked whether a track was VP8 or H.264, each for its own reason. A third codec would have had to find them all.

## Options

| Option | Verdict |
| --- | --- |
| A selector and a rewriter for each slot, behind interfaces | Not built. They would be called for each copy of each packet, and VP9 simulcast needs the same two counters that slots rewrite for VP8 |
| **A `codec.Format` for each track** | Chosen. It has four facts and four functions, which run once for each packet that comes in. Only `Grow` runs for a copy, at the end of a frame toward old Safari |

The forwarder now names no codec. Slots still keep a picture id and a base-layer index, for any format that is `Numbered`, and `Transport` still has a field for each payload type, which only `media.PayloadTypes` reads for it.

## The check

We summed a hash of every datagram that the forwarder sent in its tests of codecs, screens, crashes and drains. Both builds gave the same sum, over 755,454 datagrams.
`BenchmarkForward` took 909, 913 and 914 ns for a datagram before, and 898, 907 and 917 after, in turns. It was 1.3% slower while the format lay among the track's busiest fields.
