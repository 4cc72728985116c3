// Package capture joins a meeting unseen, and hands on the frames of all its tracks.
package capture

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	tickInterval = 100 * time.Millisecond
	// joinTimeout is how long a connection has to bring media.
	joinTimeout = 10 * time.Second
	// longestSilence is how long the worker may go unheard. After that the recorder may have been replaced,
	// and if it went on, it would fill the time that its successor has recorded with a still picture.
	longestSilence = 3 * time.Second
)

var errSilence = fmt.Errorf("nothing came from the room's worker for %v", longestSilence)

// Config describes a capture.
type Config struct {
	Gateways []string
	// Token returns one for each connection, counted from 0.
	Token func(connection int) (string, error)
	// Clock is the room's.
	Clock func() time.Time
	// Director is nil to capture the best layer of every track.
	Director Director
	// Only is the id of the one track to capture, or 0.
	Only uint32
	// VP9 and AV1 say that the sink takes those codecs. Otherwise publishers keep to another while the capture lasts.
	VP9, AV1 bool
	Sink     Sink
}

// Sink takes what is captured. Its methods are called one at a time, and must not wait.
type Sink interface {
	// Frame must copy what it keeps. With a Director, the track is empty if the roster has yet to show it.
	Frame(Track, *client.Frame)
	// Tick is called ten times a second once media flows. An error ends the capture.
	Tick(State) error
}

// Track is one of the roster's, with its publisher's identity.
type Track struct {
	*signalpb.Track
	Identity string
}

// State is how the capture stands.
type State struct {
	// Heard is when the worker last sent anything, which it does at least once a second.
	Heard  time.Time
	Tracks map[uint32]Track
	// Missing has the tracks that are not arriving, or were not at some time since the last Tick, with the time since when.
	Missing map[uint32]time.Time
	// Encrypted says that the meeting has tracks which are encrypted end to end. They are not among Tracks.
	Encrypted bool
}

type capture struct {
	Config
	ctx  context.Context
	fail context.CancelCauseFunc
	// changed is signalled when the tracks may need other slots.
	changed chan struct{}
	// subscribed is set once all the subscriptions for some roster have been answered.
	subscribed atomic.Bool
	// stale says that the roster has changed in a way that can wait for the next tick.
	stale   atomic.Bool
	loudest atomic.Uint32

	mu           sync.Mutex
	connections  []*connection
	tracks       map[uint32]Track
	video, audio slots
	flows        flows
	dates        dates
	encrypted    bool
	// These two are for the Director.
	roster *signalpb.Roster
	shots  shots
	// elsewhere has the audio tracks that a later connection brings. The first also gets those of the loudest.
	elsewhere map[uint32]bool
}

// Run captures until ctx ends, when it returns nil, or until it cannot go on. The sink is not called after that.
func Run(ctx context.Context, cfg Config) error {
	c := &capture{Config: cfg, changed: make(chan struct{}, 1), video: slots{each: room.MaxVideoSlots}, audio: slots{each: room.MaxAudioSlots}, elsewhere: map[uint32]bool{}}
	c.flows.missing = map[uint32]time.Time{}
	c.dates = newDates(cfg.Sink)
	c.ctx, c.fail = context.WithCancelCause(ctx)
	defer c.leave()
	c.mu.Lock()
	err := c.connect()
	c.mu.Unlock()
	for ticks := time.Tick(tickInterval); err == nil; {
		select {
		case <-ticks:
			if c.stale.Swap(false) {
				actor.Signal(c.changed)
			}
			c.subscribe(c.direct())
			c.requestKeyframes()
			err = c.tick()
		case <-c.changed:
			err = c.follow()
		case <-c.ctx.Done():
			err = context.Cause(c.ctx)
		}
	}
	c.fail(err)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// leave does not wait for the room, which puts a recorder out by itself once that has lost its recording.
func (c *capture) leave() {
	c.mu.Lock()
	connections := c.connections
	c.dates.flush()
	c.mu.Unlock() // Any frame that was being handed on is through.
	for _, conn := range connections {
		conn.Leave()
		conn.Close()
	}
}

func (c *capture) tick() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var held []uint32
	for _, conn := range c.connections {
		if err := conn.check(c.Clock()); err != nil {
			return err
		}
		held = append(held, conn.paused...)
	}
	c.dates.tick(c.tracks, c.Clock())
	heard := c.connections[0].heard
	if heard.IsZero() || !c.subscribed.Load() {
		return nil
	}
	return c.Sink.Tick(State{Heard: heard, Tracks: c.tracks, Encrypted: c.encrypted, Missing: c.flows.take(c.tracks, c.expects, held, c.Clock())})
}

func (c *capture) expects(t Track) bool {
	return !t.Muted && (c.Director == nil || t.Codec == signalpb.Codec_CODEC_OPUS || c.shots.slotOf(t.Id) >= 0)
}

func (c *capture) packet(from *connection, p *client.Packet) {
	c.lose(p.Track, from.highest.lost(p))
	c.lose(from.tails.packet(p), -1)
}

func (c *capture) report(from *connection, r client.SenderReport) {
	c.lose(from.tails.report(r, c.trackIn(from, r.Video, r.Slot)), 1)
}

func (c *capture) lose(track uint32, packets int) {
	if track != 0 && packets != 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flows.lose(track, packets, c.Clock())
	}
}

// frame goes by the track and not the slot: until a talker's subscription holds, her sound comes among the loudest.
func (c *capture) frame(from *connection, f *client.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	track, known := c.tracks[f.Track]
	switch first := from == c.connections[0]; {
	case !known && c.Director == nil, c.ctx.Err() != nil:
		return
	case f.Video && c.Director != nil && c.shots[f.Slot].track != f.Track:
		return
	case f.Video:
	case first && c.elsewhere[f.Track], !first && f.Slot < talkerSlots:
		return
	case !first:
		c.elsewhere[f.Track] = true
	}
	c.flows.frame(f.Track, c.Clock())
	c.dates.frame(track, f, c.Clock())
}
