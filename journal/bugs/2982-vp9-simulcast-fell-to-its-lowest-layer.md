# 2982: viewers of VP9 simulcast fell to its lowest layer

`TestEncryptedVP9NeedsNoKeyframeAfterADrain` failed in a full run: its viewer got ten frames of the top layer, and then only the lowest. It was first put down to load, but failed 12 times of 12, and passed before 692ee005†.

That commit took [scalable VP9](../scalable-vp9.md), where a packet that only supports a higher spatial layer is no sign that the higher one is being sent. The rule did not ask whether the track is scalable.
Each stream of simulcast is spatial layer 0, and a sender need not mark it as unreferenced. The Go client does not, so its upper layers seemed to have stopped. The rule now holds only for layers that are dealt out of one stream.
