// Package broadcast is a WHIP encoder and a WHEP player, whose sound goes through the relays.
package broadcast

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/audit/record"
)

const (
	frameLength, frameTicks, frameSize = 20 * time.Millisecond, 960, 60
	// reportInterval is how rarely the player sends anything.
	reportInterval = 7 * time.Second
)

// Config says where a broadcast is held.
type Config struct {
	Recorder                  *record.Recorder
	Gateway                   string
	Local                     netip.Addr
	EncoderToken, PlayerToken string
}

// Broadcast is one encoder's sound on its way to one player.
type Broadcast struct {
	// Paused has the encoder send nothing, and stop its RTP clock, as ffmpeg and Chromium do.
	Paused atomic.Bool

	recorder *record.Recorder
	mu       sync.Mutex
	heard    []record.Heard
}

// Start connects both clients, which run until ctx ends.
func Start(ctx context.Context, cfg Config) (*Broadcast, error) {
	b := &Broadcast{recorder: cfg.Recorder}
	connect := func(path, token, direction string) (*session, error) {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(cfg.Local, 0)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		connecting, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		return dial(connecting, conn, cfg.Gateway+path, token, direction)
	}
	encoder, err := connect("/v1/whip", cfg.EncoderToken, "sendonly")
	if err != nil {
		return nil, err
	}
	go b.speak(ctx, encoder)
	player, err := connect("/v1/whep", cfg.PlayerToken, "recvonly")
	if err != nil {
		return nil, err
	}
	go b.listen(player)
	go every(ctx, reportInterval, func() {
		if report, err := (&rtcp.ReceiverReport{SSRC: ssrc}).Marshal(); err == nil {
			player.send(player.out.EncryptRTCP(nil, report, nil))
		}
	})
	return b, nil
}

// TakeHeard returns what the player has been sent since the last call.
func (b *Broadcast) TakeHeard() (heard []record.Heard) {
	b.mu.Lock()
	defer b.mu.Unlock()
	heard, b.heard = b.heard, nil
	return heard
}

func (b *Broadcast) speak(ctx context.Context, encoder *session) {
	var number uint32
	every(ctx, frameLength, func() {
		if b.Paused.Load() {
			return
		}
		number++
		packet := rtp.Packet{
			Header:  rtp.Header{Version: 2, PayloadType: opus, SSRC: ssrc, SequenceNumber: uint16(number), Timestamp: number * frameTicks},
			Payload: record.Stamp{Number: number, Captured: b.recorder.Now()}.Frame(frameSize),
		}
		if plain, err := packet.Marshal(); err == nil {
			encoder.send(encoder.out.EncryptRTP(nil, plain, nil))
		}
	})
}

func (b *Broadcast) listen(player *session) {
	for buffer := make([]byte, 1500); ; {
		n, err := player.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var packet rtp.Packet
		if plain, err := player.in.DecryptRTP(nil, buffer[:n], nil); err == nil && packet.Unmarshal(plain) == nil && len(packet.Payload) == frameSize {
			b.mu.Lock()
			b.heard = append(b.heard, record.Heard{At: b.recorder.Now(), Number: record.ParseStamp(packet.Payload).Number})
			b.mu.Unlock()
		}
	}
}

func every(ctx context.Context, interval time.Duration, step func()) {
	for ticks := time.Tick(interval); ; {
		step()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
