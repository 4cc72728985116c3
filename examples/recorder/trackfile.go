package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// clusterMs bounds what a crash of the recorder loses of a track that is being sent. It may lose twice that of one that has just stopped.
const clusterMs = 1000

// opusHead is the identification header of RFC 7845, section 5.1: stereo at 48 kHz, with no pre-skip.
var opusHead = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")

// trackFile is a Matroska file that is valid after each cluster. It marshals those itself,
// since the library's block writer would move the first frame to time 0.
type trackFile struct {
	file    *os.File
	out     *bufio.Writer
	cluster webm.Cluster
	lastMs  int64
	// The newest frame's stream and timestamp tell a late frame from a clock that was set back.
	ssrc, timestamp uint32
	// idle says that no frame has come since flushIfIdle.
	idle bool
}

func createTrackFile(path string, track *signalpb.Track, first *client.Frame, origin time.Time) (*trackFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	var head struct {
		Header  webm.EBMLHeader `ebml:"EBML"`
		Segment struct {
			Info   webm.Info   `ebml:"Info"`
			Tracks webm.Tracks `ebml:"Tracks"`
		} `ebml:"Segment,size=unknown"`
	}
	head.Header = *webm.DefaultEBMLHeader
	head.Header.DocType = "matroska"
	head.Segment.Info = webm.Info{TimecodeScale: uint64(time.Millisecond), MuxingApp: "ebml-go", WritingApp: "lantern recorder", DateUTC: origin}
	head.Segment.Tracks.TrackEntry = []webm.TrackEntry{describe(track, first)}
	f := &trackFile{file: file, out: bufio.NewWriter(file), lastMs: -1}
	return f, ebml.Marshal(&head, f.out)
}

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
	entry.TrackType, entry.CodecID = videoType, "V_VP8"
	entry.Video = &webm.Video{PixelWidth: uint64(cmp.Or(top.Width, 640)), PixelHeight: uint64(cmp.Or(top.Height, 360))}
	if first.Codec == signalpb.Codec_CODEC_H264 {
		entry.CodecID, entry.CodecPrivate = "V_MPEG4/ISO/AVC", decoderConfiguration(first.Data)
	}
	return entry
}

// write adds a frame at a time from the recording's origin. Times in a file must rise.
func (f *trackFile) write(frame *client.Frame, at time.Duration) error {
	ms := at.Milliseconds()
	if !frame.Video && frame.SSRC == f.ssrc && int32(frame.Timestamp-f.timestamp) <= 0 {
		f.insertLate(frame, ms)
		return nil
	}
	if !frame.Video && frame.SSRC != f.ssrc && ms <= f.lastMs {
		return nil // It came on two slots.
	}
	f.lastMs, f.ssrc, f.timestamp, f.idle = max(ms, f.lastMs+1), frame.SSRC, frame.Timestamp, false
	if f.lastMs-int64(f.cluster.Timecode) >= clusterMs {
		if err := f.flush(); err != nil {
			return err
		}
		f.cluster.Timecode = uint64(f.lastMs)
	}
	data := slices.Clone(frame.Data)
	if frame.Codec == signalpb.Codec_CODEC_H264 {
		data = withLengths(frame.Data)
	}
	f.cluster.SimpleBlock = append(f.cluster.SimpleBlock, ebml.Block{
		TrackNumber: 1, Timecode: int16(f.lastMs - int64(f.cluster.Timecode)), Keyframe: frame.Keyframe || !frame.Video, Data: [][]byte{data},
	})
	return nil
}

// insertLate puts a frame of sound that was overtaken in its place, unless that has been written.
func (f *trackFile) insertLate(frame *client.Frame, ms int64) {
	blocks, offset := f.cluster.SimpleBlock, ms-int64(f.cluster.Timecode)
	i, taken := slices.BinarySearchFunc(blocks, offset, func(b ebml.Block, offset int64) int { return cmp.Compare(int64(b.Timecode), offset) })
	if !taken && i > 0 && i < len(blocks) {
		f.cluster.SimpleBlock = slices.Insert(blocks, i, ebml.Block{TrackNumber: 1, Timecode: int16(offset), Keyframe: true, Data: [][]byte{slices.Clone(frame.Data)}})
	}
}

func (f *trackFile) flushIfIdle() error {
	if f.idle {
		return f.flush()
	}
	f.idle = true
	return nil
}

func (f *trackFile) flush() error {
	if len(f.cluster.SimpleBlock) == 0 {
		return nil
	}
	element := struct {
		Cluster webm.Cluster `ebml:"Cluster"`
	}{f.cluster}
	f.cluster.SimpleBlock = nil
	return errors.Join(ebml.Marshal(&element, f.out), f.out.Flush())
}

func (f *trackFile) close() error { return errors.Join(f.flush(), f.file.Close()) }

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
