package programme

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pion/opus"

	"github.com/lanternwork/lantern/client"
)

// Lengths of sound are in samples of one channel.
const (
	sampleRate, channels = 48000, 2
	millisecond          = sampleRate / 1000
	// block is the sound that goes with one picture.
	block = sampleRate / frameRate
	// slack is how far unbroken sound may drift from its times of capture, before a packet is left out or a pause put in.
	slack = 30 * millisecond
	// A gap of up to longestLoss is a loss to be concealed, lostPacket at a time. A longer one is a pause.
	lostPacket, longestLoss = 20 * millisecond, 60 * millisecond
	// longestPacket is from RFC 6716, section 3.2.5.
	longestPacket = 120 * millisecond
	// forgetAfter is how long a silent track keeps its decoder.
	forgetAfter = 10 * sampleRate
)

// mixer adds up the sound of all tracks, each at the time of its capture.
type mixer struct {
	mu sync.Mutex
	// waiting is in order of time.
	waiting []sound
	// mixed is where the next block begins.
	mixed time.Time
	lags  map[uint32]lag

	voices map[uint32]*voice
	// sum begins at the next block. It also holds the ends of the packets that reach beyond that.
	sum     [(block + 2*slack + longestPacket) * channels]int32
	decoded [longestPacket * channels]int16
	encoded []byte
}

// sound is an Opus packet.
type sound struct {
	at               time.Time
	track, timestamp uint32
	data             []byte
}

type voice struct {
	decoder opus.Decoder
	// end is where its sound so far ends, counted from the next block, and timestamp is that of the packet which would follow.
	end       int
	timestamp uint32
}

func newMixer() *mixer { return &mixer{voices: map[uint32]*voice{}, lags: map[uint32]lag{}} }

func (m *mixer) add(f *client.Frame, at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	late := m.lags[f.Track]
	at = late.place(at, f.Timestamp, m.mixed)
	m.lags[f.Track] = late
	m.waiting = slices.Insert(m.waiting, m.countThrough(at), sound{at, f.Track, f.Timestamp, slices.Clone(f.Data)})
}

func (m *mixer) countThrough(at time.Time) int {
	return sort.Search(len(m.waiting), func(i int) bool { return m.waiting[i].at.After(at) })
}

// due returns the packets for the block that begins at a time.
func (m *mixer) due(at time.Time) (due []sound) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mixed = at.Add(lengthOfSound(block))
	maps.DeleteFunc(m.lags, func(_ uint32, l lag) bool { return at.Sub(l.captured)-l.by > lengthOfSound(forgetAfter) })
	n := m.countThrough(at.Add(lengthOfSound(block + slack)))
	due, m.waiting = m.waiting[:n], m.waiting[n:]
	return due
}

// next returns the block that begins at a time, which must follow the last, as little-endian floats.
// They may pass 1, for the encoder's limiter to deal with. The block is valid until the next call.
func (m *mixer) next(at time.Time) []byte {
	for _, s := range m.due(at) {
		m.place(s, int(s.at.Sub(at).Microseconds()*millisecond/1000))
	}
	m.encoded = m.encoded[:0]
	for _, sample := range m.sum[:block*channels] {
		m.encoded = binary.LittleEndian.AppendUint32(m.encoded, math.Float32bits(float32(sample)/-math.MinInt16))
	}
	clear(m.sum[copy(m.sum[:], m.sum[block*channels:]):])
	for track, v := range m.voices {
		v.end -= block
		if v.end < -forgetAfter {
			delete(m.voices, track)
		}
	}
	return m.encoded
}

// place adds a packet whose time of capture is start.
func (m *mixer) place(s sound, start int) {
	// The packet is a participant's, and a fault in the decoder must not end every recording in this process.
	defer func() {
		if recover() != nil {
			delete(m.voices, s.track)
		}
	}()
	v := m.voices[s.track]
	if v == nil {
		v = &voice{end: start, timestamp: s.timestamp}
		v.decoder, _ = opus.NewDecoderWithOutput(sampleRate, channels) // Those are valid.
		m.voices[s.track] = v
	}
	// Times of capture are corrected by a few milliseconds now and then. Timestamps say what follows on directly.
	switch lost := int(s.timestamp - v.timestamp); {
	case lost <= longestLoss && max(start-v.end-lost, v.end+lost-start) <= slack:
		for start = v.end + lost; v.end+lostPacket <= start && v.decoder.DecodePLC(m.decoded[:lostPacket*channels]) == nil; {
			m.mix(v, v.end, lostPacket)
		}
	case lost == 0 && start < v.end: // Its publisher's clock runs fast, so it is left out.
		length, _ := v.decoder.DecodeToInt16(s.data, m.decoded[:])
		v.timestamp += uint32(length)
		return
	case start < v.end-lostPacket/2:
		return // It came on two slots.
	default:
		start = max(start, v.end)
	}
	if length, err := v.decoder.DecodeToInt16(s.data, m.decoded[:]); err == nil {
		m.mix(v, start, length)
		v.timestamp = s.timestamp + uint32(length)
	}
}

// mix adds what has been decoded. Any of it from before the next block has come too late.
func (m *mixer) mix(v *voice, start, length int) {
	for i := max(-start, 0) * channels; i < length*channels; i++ {
		m.sum[start*channels+i] += int32(m.decoded[i])
	}
	v.end = start + length
}
