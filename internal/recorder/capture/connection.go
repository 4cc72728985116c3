package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A connection's first audio slots carry the loudest.
const talkerSlots = speaker.TalkerSlots

// connection is one hidden participant. The first follows the roster, and the others only add slots.
type connection struct {
	*client.Client
	began, heard time.Time
	paused       []uint32
	highest      highest
	tails        tails
	// keyed is set once the handshake is done. A worker answers checks before that.
	keyed atomic.Bool
	// waiting is why the join is not in yet, if a gateway has said so.
	waiting atomic.Pointer[signalpb.Waiting]
}

// connect adds a connection. Its subscriptions wait for its join.
func (c *capture) connect() error {
	signed, err := c.Token(len(c.connections))
	if err != nil {
		return err
	}
	conn, first := &connection{began: c.Clock(), highest: highest{}, tails: tails{}}, len(c.connections) == 0
	cfg := client.Config{
		Gateways: c.Gateways, Token: signed, VideoSlots: room.MaxVideoSlots, AudioSlots: room.MaxAudioSlots, SkipRoster: !first,
		H264: true, VP9: c.VP9, AV1: c.AV1,
		// After joining again every id would be new, so that is for the next capture.
		RefreshToken: func(context.Context) (string, error) {
			return "", errors.New("the room has lost the recorder's session")
		},
		OnPacket:     func(p *client.Packet) { c.packet(conn, p) },
		OnFrame:      func(f *client.Frame) { c.frame(conn, f) },
		OnMediaState: func(err error) { conn.keyed.CompareAndSwap(false, err == nil) },
		Trace:        client.Trace{Reported: func(r client.SenderReport) { c.report(conn, r) }, Padding: conn.pad},
		OnClose:      c.fail,
		OnWaiting:    conn.waiting.Store,
		OnPaused: func(tracks []uint32) {
			c.mu.Lock()
			defer c.mu.Unlock()
			conn.paused = tracks
		},
	}
	if first {
		cfg.OnJoined = func(uint32, *signalpb.Roster) { actor.Signal(c.changed) }
		cfg.OnEvent = func(e *signalpb.Event) {
			if e.GetPublished() != nil || e.GetUnpublished() != nil || e.GetMuted() != nil || e.GetLeft() != nil {
				actor.Signal(c.changed)
			} else if c.Director != nil && e.GetSubscribed() == nil && e.GetMessage() == nil {
				c.stale.Store(true)
			}
		}
		cfg.OnLoudest = c.loudest.Store
	}
	if conn.Client, err = client.New(cfg); err != nil {
		return err
	}
	c.connections = append(c.connections, conn)
	go func() { _ = conn.Join(c.ctx) }() // OnClose brings any error.
	return nil
}

func (conn *connection) pad(p client.Packet) {
	conn.highest.pad(&p)
	conn.tails.pad(&p)
}

// check brings heard up to date, unless the worker has been out of reach for too long.
func (conn *connection) check(now time.Time) error {
	silence, ever := conn.Silence()
	switch heard := now.Add(-silence); {
	case conn.heard.IsZero() && now.Sub(conn.began) > joinTimeout:
		why := cmp.Or(conn.waiting.Load().GetMessage(), "check that the recorder can send UDP to the workers' media addresses")
		return fmt.Errorf("no media connection within %v: %s", joinTimeout, why)
	case conn.heard.IsZero() && !conn.keyed.Load():
	// A process that wakes finds packets that have waited in its socket.
	case !conn.heard.IsZero() && now.Sub(conn.heard) > longestSilence:
		return errSilence
	case ever && heard.After(conn.heard):
		conn.heard = heard
	}
	return nil
}
