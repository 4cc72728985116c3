# Reading the code against S3 and the payload formats

[An earlier check](outside-check-of-billing-and-codecs.md) compared the new code with these from memory. This time a model that wrote none of the code opened the texts. It read code and text side by side, and ran nothing against AWS.

## What was opened

| Subject | Text | Our code |
| --- | --- | --- |
| S3 | The API model in `aws/api-models-aws` at 88ab1a99: the conditions of PutObject and CompleteMultipartUpload, and the descriptions of that call, UploadPart, AbortMultipartUpload, GetObject, HeadObject, ListObjectsV2 and DeleteObjects. Also minio-go 7.4.1's completion of an upload | `recorder/storage` |
| VP9 | Sections 3 to 5 of draft-ietf-payload-vp9-16, which became RFC 9628, and most of the RFC's own section 4.2, which says the same. Also libwebrtc's fixed structures in two versions, and LiveKit's selector of VP9's layers | `media/codec/vp9.go`, `client/vp9.go`, `media/forward/scalable.go`, `temporalFor` in `slot.go` there, `recorder/programme/thinning.go` |
| AV1 | `AOMediaCodec/av1-rtp-spec`: the marker bit, the aggregation header, packetization and the SDP parameters | `media/codec/av1.go`, `client/unframed.go`, `sdp/formats.go` |
| Opus | The sources of RFC 6716 (sections 3.1 and 3.2) and RFC 7587 (the payload and its parameters) in `xiph/opus` | `media/codec/opus.go`, `sdp/formats.go`, the parameters in `sdp/answer.go` |
| ULPFEC | RFC 5109, sections 6 to 8. Also the extensions that libwebrtc sets to zero before it computes parity | `media/parity`, `media/forward/recover.go` |
| RED | libwebrtc's splitter of RED, with RFC 2198's figures of the headers. We found no whole copy of that RFC | `media/red` |

## What agrees

- **S3.** A conditional PUT is repeated after a 409. A completion is not, since S3 wants the upload begun again, and finishing does that. The watchdog lets a completion take minutes while white space comes. Parts have at least 5 MB, and there are at most 10,000.
- **VP9.** Each bit of the descriptor is where the draft has it, TL0PICIDX is read only outside the flexible mode, and a picture id of 7 bits is widened. Frames that are left out keep their gaps in the picture ids, as the references need. A layer that is cut out of a scalable stream gets the marker on its last packet.
- **AV1.** A keyframe is N without Z. A missing profile is 0.
- **Opus.** All 32 configurations have their durations, the four codes their counts of frames, and a padding byte of 255 stands for 254 and another byte.
- **ULPFEC.** The fields, both masks and their order of bits agree, and the length counts extensions and padding. libwebrtc also zeroes three other extensions, of send time, offset and video timing, and lantern negotiates none of them.
- **RED.** The headers agree. A late frame makes at most 31 blocks, and libwebrtc takes 32.

## What did not

Two answers of S3 were misread, and are [fixed](bugs/3181-two-answers-of-s3.md). We left these as they are:

| The text | lantern | Why it stays |
| --- | --- | --- |
| VP9's U bit says that the layers *above* a frame's own may be joined after it | It joins a layer at one of that layer's own frames with the bit, as with VP8's Y | Older libwebrtc sets the bit in our sense, and never on the base layer, so by the draft's rule its viewers would stay at the lowest rate until a keyframe. Newer libwebrtc sets it on every frame, and none of its upper layers refers to itself, so both rules hold. LiveKit reads it as we do. An encoder that follows the draft, and whose upper layer does refer to itself, would give a damaged picture after a switch. We know of none |
| VP9's F bit is to be ignored in a packet with no picture id | It is believed | A sender may not set it there |
| An AV1 sender should mark a frame's last packet, and a receiver should cope if it does not | The Go client, and so the recorder, wait for the marker | Chromium and the stock clients of our tests set it. A sender that does not would not be recorded |
| An AV1 stream must keep within the receiver's `level-idx` | It is not read | One encoding goes to every viewer |
