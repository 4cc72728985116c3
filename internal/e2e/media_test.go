package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	frameInterval = time.Second / 30
	audioInterval = 20 * time.Millisecond
	// keyframeThrottle is how long a browser ignores requests after a keyframe.
	keyframeThrottle = 300 * time.Millisecond
	// stampAt leaves room for a VP8 keyframe's header.
	stampAt = 10
)

// stamp identifies a frame, and determines its bytes.
type stamp struct {
	track, layer, number uint32
}

func (s stamp) frame(keyframe bool) []byte {
	size, tag := 200+900*int(s.layer)+int(s.number%7), byte(0x11)
	if keyframe {
		size, tag = 3*size, 0x10
	}
	data := []byte{tag, 0, 0, 0x9d, 0x01, 0x2a, 160, 0, 90, 0}
	for _, n := range []uint32{s.track, s.layer, s.number} {
		data = binary.BigEndian.AppendUint32(data, n)
	}
	for len(data) < size {
		data = append(data, byte(len(data)%251)+byte(s.number))
	}
	return data
}

// frameIn is frame for VP8, or with the first byte that VP9 would have.
func (s stamp) frameIn(codec signalpb.Codec, keyframe bool) []byte {
	data := s.frame(keyframe)
	if codec == signalpb.Codec_CODEC_VP9 {
		data[0] = 0x82 | data[0]&1<<2
	}
	return data
}

func stampOf(f *client.Frame) (stamp, error) {
	if len(f.Data) < stampAt+12 {
		return stamp{}, fmt.Errorf("a frame has only %d bytes", len(f.Data))
	}
	d := f.Data[stampAt:]
	s := stamp{binary.BigEndian.Uint32(d), binary.BigEndian.Uint32(d[4:]), binary.BigEndian.Uint32(d[8:])}
	if s.layer > 2 || s.track != f.Track || !bytes.Equal(f.Data, s.frameIn(f.Codec, f.Keyframe)) {
		return s, fmt.Errorf("frame %+v, labelled track %d, is corrupt", s, f.Track)
	}
	return s, nil
}

// source captures like a browser: steadily, with keyframes only on request.
type source struct {
	*client.Track
	video  bool
	layers int

	mu        sync.Mutex
	codec     signalpb.Codec
	number    uint32
	captured  time.Duration
	wanted    bool
	ignore    int // requests still to lose
	requests  []time.Time
	keyframes []time.Time
}

func (p *person) camera(layers ...client.Layer) *source {
	p.t.Helper()
	return p.publish(client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Layers: layers}, frameInterval)
}

func (p *person) microphone() *source {
	p.t.Helper()
	return p.publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE}, audioInterval)
}

// simulcast returns three layers with unrelated numbers, two of them about to wrap.
func simulcast() []client.Layer {
	return []client.Layer{
		{Width: 160, Height: 90, Bitrate: 60_000, Start: &client.Start{Sequence: 100, Timestamp: 3_000_000_000, PictureID: 20_000}},
		{Width: 320, Height: 180, Bitrate: 300_000, Start: &client.Start{Sequence: 65_500, Timestamp: 7, PictureID: 32_760}},
		{Width: 640, Height: 360, Bitrate: 550_000, Start: &client.Start{Sequence: 30_000, Timestamp: 1<<32 - 90_000, PictureID: 5}},
	}
}

func (p *person) publish(cfg client.TrackConfig, interval time.Duration) *source {
	p.t.Helper()
	s := &source{video: cfg.Source != signalpb.Source_SOURCE_MICROPHONE, layers: max(1, len(cfg.Layers))}
	cfg.OnKeyframeRequest = s.requestKeyframe
	cfg.OnLive = func() { // a new encoder, which is not throttled
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wanted = s.video
	}
	if cfg.OnCodec != nil {
		cfg.OnCodec = s.changeCodec
	}
	track, request := p.Publish(cfg)
	s.Track = track
	p.must(request)
	go func() {
		ticker, began := time.NewTicker(interval), time.Now()
		defer ticker.Stop()
		for range ticker.C {
			if s.capture(time.Since(began)) != nil {
				return
			}
		}
	}()
	return s
}

func (s *source) changeCodec(codec signalpb.Codec) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.codec, s.wanted = codec, true
}

func (s *source) requestKeyframe(int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests = append(s.requests, time.Now())
	if s.ignore > 0 {
		s.ignore--
	} else if n := len(s.keyframes); n == 0 || time.Since(s.keyframes[n-1]) >= keyframeThrottle {
		s.wanted = true
	}
}

func (s *source) capture(at time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	keyframe := s.wanted
	s.wanted = false
	if keyframe {
		s.keyframes = append(s.keyframes, time.Now())
	}
	s.number, s.captured = s.number+1, at
	for layer := range s.layers {
		data := stamp{s.ID(), uint32(layer), s.number}.frameIn(s.codec, keyframe)
		if err := s.Write(client.Sample{Data: data, VP9: s.codec == signalpb.Codec_CODEC_VP9, Time: at, Layer: layer, Level: 20}); err != nil {
			return err
		}
	}
	return nil
}

// frames returns how many frames have been captured.
func (s *source) frames() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.number
}

// counts returns how many keyframes were asked for and sent.
func (s *source) counts() (requests, keyframes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.requests), len(s.keyframes)
}
