package main

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

const (
	frameRate, clockRate = 30, 90000
	maxPayload           = 1100
	// A payload has a VP8 descriptor and header, and then the time at which it was sent, or 0 if it does not count.
	stampAt = 14
)

// tally counts the packets of the measured time.
type tally struct {
	measuring atomic.Bool
	sent      atomic.Int64
	// byDelay counts the received ones by their milliseconds on the way.
	byDelay [1000]atomic.Int64
}

func (t *tally) delivered() (packets int64, p99 int) {
	for i := range t.byDelay {
		packets += t.byDelay[i].Load()
	}
	for seen := int64(0); seen < packets*99/100; p99++ {
		seen += t.byDelay[p99].Load()
	}
	return packets, p99
}

// watch counts a track's packets. SRTP has dropped any duplicates.
func (t *tally) watch(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
	for {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		if sent := int64(binary.BigEndian.Uint64(packet.Payload[stampAt:])); sent != 0 {
			t.byDelay[min(int(time.Since(time.Unix(0, sent)).Milliseconds()), len(t.byDelay)-1)].Add(1)
		}
	}
}

// camera sends frames of one size, which look like VP8.
type camera struct {
	kbit, uplink int
	counts       *tally
	keyWanted    atomic.Bool
}

func (c *camera) listen(sender *webrtc.RTPSender) {
	for {
		packets, _, err := sender.ReadRTCP()
		if err != nil {
			return
		}
		for _, p := range packets {
			if _, asks := p.(*rtcp.PictureLossIndication); asks {
				c.keyWanted.Store(true)
			}
		}
	}
}

func (c *camera) film(track *webrtc.TrackLocalStaticRTP) {
	frameSize := c.kbit * 1000 / 8 / frameRate
	packets := (frameSize + maxPayload - 1) / maxPayload
	p := rtp.Packet{Header: rtp.Header{Version: 2}, Payload: make([]byte, frameSize/packets)}
	time.Sleep(rand.N(time.Second / frameRate))
	picture := uint16(0)
	for range time.Tick(time.Second / frameRate) {
		copy(p.Payload, []byte{0x90, 0x80, 0x80 | byte(picture>>8), byte(picture), 1, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 2, 0x68, 1})
		if c.keyWanted.Swap(false) || picture == 0 {
			p.Payload[4] = 0
		}
		for i := range packets {
			var stamp uint64
			if c.counts.measuring.Load() {
				c.counts.sent.Add(1)
				stamp = uint64(time.Now().UnixNano())
			}
			binary.BigEndian.PutUint64(p.Payload[stampAt:], stamp)
			p.SequenceNumber, p.Marker = p.SequenceNumber+1, i == packets-1
			check(track.WriteRTP(&p))
			p.Payload[0] = 0x80
			if c.uplink > 0 && !p.Marker {
				time.Sleep(time.Duration(8*len(p.Payload)) * time.Millisecond / time.Duration(c.uplink))
			}
		}
		p.Timestamp, picture = p.Timestamp+clockRate/frameRate, picture+1
	}
}
