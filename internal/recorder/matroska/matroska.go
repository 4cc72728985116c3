// Package matroska writes one track's frames, as they were sent, to a Matroska file that is valid after each cluster.
package matroska

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// clusterMs keeps a block's time from its cluster's within 16 bits.
const clusterMs = 30_000

// opusHead is the identification header of RFC 7845, section 5.1: stereo at 48 kHz, with no pre-skip.
var opusHead = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")

type header struct {
	Header  webm.EBMLHeader `ebml:"EBML"`
	Segment struct {
		Info   webm.Info   `ebml:"Info"`
		Tracks webm.Tracks `ebml:"Tracks"`
	} `ebml:"Segment,size=unknown"`
}

// Header returns what comes before a track's clusters. Those of several writers may follow it, if they share the origin.
func Header(track *signalpb.Track, first *client.Frame, origin time.Time) []byte {
	head := header{Header: *webm.DefaultEBMLHeader}
	head.Header.DocType = "matroska"
	head.Segment.Info = webm.Info{TimecodeScale: uint64(time.Millisecond), MuxingApp: "ebml-go", WritingApp: "lantern recorder", DateUTC: origin}
	head.Segment.Tracks.TrackEntry = []webm.TrackEntry{describe(track, first)}
	return marshal(nil, &head)
}

// WithDuration returns a header that also says how long after the origin its file ends.
func WithDuration(encoded []byte, duration time.Duration) ([]byte, error) {
	var head header
	if err := ebml.Unmarshal(bytes.NewReader(encoded), &head); err != nil {
		return nil, err
	}
	head.Segment.Info.Duration = float64(duration.Milliseconds())
	return marshal(nil, &head), nil
}

func marshal(to []byte, element any) []byte {
	out := bytes.NewBuffer(to)
	if err := ebml.Marshal(element, out); err != nil {
		panic(err) // Only a type that the library cannot describe fails.
	}
	return out.Bytes()
}

// Writer makes a track's clusters. It marshals them itself, since the library's block writer would move the first frame to time 0.
type Writer struct {
	closed []byte
	// size counts the bytes of all closed clusters.
	size    int64
	cluster webm.Cluster
	lastMs  int64
	// The newest frame's stream and timestamp tell a late frame from a clock that was set back.
	ssrc, timestamp uint32
}

// NewWriter returns a writer that puts no frame before a time from the origin.
func NewWriter(earliest time.Duration) *Writer { return &Writer{lastMs: earliest.Milliseconds() - 1} }

func describe(track *signalpb.Track, first *client.Frame) webm.TrackEntry {
	const videoType, audioType = 1, 2
	entry := webm.TrackEntry{TrackNumber: 1, TrackUID: uint64(track.Id)}
	if !first.Video {
		entry.TrackType, entry.CodecID, entry.CodecPrivate = audioType, "A_OPUS", opusHead
		entry.Audio = &webm.Audio{SamplingFrequency: 48000, Channels: 2}
		return entry
	}
	// The size is only a hint: it changes with the layer, and decoders read it from each keyframe.
	top := track.Layers[len(track.Layers)-1]
	entry.TrackType = videoType
	entry.Video = &webm.Video{PixelWidth: uint64(cmp.Or(top.Width, 640)), PixelHeight: uint64(cmp.Or(top.Height, 360))}
	switch first.Codec {
	case signalpb.Codec_CODEC_H264:
		entry.CodecID, entry.CodecPrivate = "V_MPEG4/ISO/AVC", decoderConfiguration(first.Data)
	case signalpb.Codec_CODEC_AV1:
		entry.CodecID, entry.CodecPrivate = "V_AV1", av1Configuration(first.Data)
	case signalpb.Codec_CODEC_VP9:
		entry.CodecID = "V_VP9"
	default:
		entry.CodecID = "V_VP8"
	}
	return entry
}

// Write adds a frame at a time from the origin. Times in a file must rise.
func (w *Writer) Write(frame *client.Frame, at time.Duration) {
	ms := at.Milliseconds()
	if !frame.Video && frame.SSRC == w.ssrc && int32(frame.Timestamp-w.timestamp) <= 0 {
		w.insertLate(frame, ms)
		return
	}
	if !frame.Video && frame.SSRC != w.ssrc && ms <= w.lastMs {
		return // It came on two slots.
	}
	w.lastMs, w.ssrc, w.timestamp = max(ms, w.lastMs+1), frame.SSRC, frame.Timestamp
	if len(w.cluster.SimpleBlock) == 0 || w.lastMs-int64(w.cluster.Timecode) >= clusterMs {
		w.closeCluster()
		w.cluster.Timecode = uint64(w.lastMs)
	}
	data := slices.Clone(frame.Data)
	if frame.Codec == signalpb.Codec_CODEC_H264 {
		data = withLengths(frame.Data)
	}
	w.cluster.SimpleBlock = append(w.cluster.SimpleBlock, ebml.Block{
		TrackNumber: 1, Timecode: int16(w.lastMs - int64(w.cluster.Timecode)), Keyframe: frame.Keyframe || !frame.Video, Data: [][]byte{data},
	})
}

// insertLate puts a frame of sound that was overtaken in its place, unless that has been written.
func (w *Writer) insertLate(frame *client.Frame, ms int64) {
	blocks, offset := w.cluster.SimpleBlock, ms-int64(w.cluster.Timecode)
	i, taken := slices.BinarySearchFunc(blocks, offset, func(b ebml.Block, offset int64) int { return cmp.Compare(int64(b.Timecode), offset) })
	if !taken && i > 0 && i < len(blocks) {
		w.cluster.SimpleBlock = slices.Insert(blocks, i, ebml.Block{TrackNumber: 1, Timecode: int16(offset), Keyframe: true, Data: [][]byte{slices.Clone(frame.Data)}})
	}
}

// Flush returns the clusters of all the frames since the last call, and the time of the last frame.
func (w *Writer) Flush() (clusters []byte, last time.Duration) {
	w.closeCluster()
	clusters, w.closed = w.closed, nil
	return clusters, time.Duration(w.lastMs) * time.Millisecond
}

// Cut ends the present cluster, and returns the size of all so far. The file stays valid without them.
func (w *Writer) Cut() int64 {
	w.closeCluster()
	return w.size
}

func (w *Writer) closeCluster() {
	if len(w.cluster.SimpleBlock) == 0 {
		return
	}
	element := struct {
		Cluster webm.Cluster `ebml:"Cluster"`
	}{w.cluster}
	before := len(w.closed)
	w.closed, w.cluster.SimpleBlock = marshal(w.closed, &element), nil
	w.size += int64(len(w.closed) - before)
}

// units returns the NAL units of an H.264 frame. The client gives each a start code of four bytes.
func units(frame []byte) [][]byte {
	return slices.DeleteFunc(bytes.Split(frame, []byte{0, 0, 0, 1}), func(unit []byte) bool { return len(unit) == 0 })
}

// withLengths replaces each start code with its unit's length, as Matroska stores H.264.
func withLengths(frame []byte) (stored []byte) {
	for _, unit := range units(frame) {
		stored = append(binary.BigEndian.AppendUint32(stored, uint32(len(unit))), unit...)
	}
	return stored
}

// decoderConfiguration returns an AVCDecoderConfigurationRecord (ISO/IEC 14496-15) for a keyframe.
func decoderConfiguration(keyframe []byte) []byte {
	const typeMask, spsType, ppsType, version, fourByteLengths, oneSPS, onePPS = 0x1f, 7, 8, 1, 0xff, 0xe1, 1
	byType := map[byte][]byte{}
	for _, unit := range units(keyframe) {
		byType[unit[0]&typeMask] = unit
	}
	sized := func(unit []byte) []byte {
		return append(binary.BigEndian.AppendUint16(nil, uint16(len(unit))), unit...)
	}
	var start [4]byte // The SPS begins with its header, and then the profile and level.
	copy(start[:], byType[spsType])
	return slices.Concat([]byte{version}, start[1:], []byte{fourByteLengths, oneSPS}, sized(byType[spsType]), []byte{onePPS}, sized(byType[ppsType]))
}
