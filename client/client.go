// Package client joins lantern rooms from Go: encoded frames go in, and frames
// or packets come out. It speaks the same wire as a browser, and carries a call
// across the failure of a worker or a gateway by itself.
//
// Callbacks run one at a time, in order, on the goroutine that brought the
// input, so they should be quick. They may call any method that takes no
// context, and must not modify what they are given.
package client

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Client is one participant. It is safe for concurrent use.
type Client struct {
	requester
	cfg    Config
	ctx    context.Context // ends with the client
	cancel context.CancelFunc
	joined chan struct{}

	// turn is held from an input until its callbacks return, which keeps them in
	// order. Exported methods never take it, so callbacks may call them.
	turn sync.Mutex

	mu         sync.Mutex // guards the rest, and is never held in a callback
	callbacks  []func()
	toldClosed bool
	err        error
	alarm      alarm
	signal     signalling
	session    session
	shown      shownRoster
	requests   requests
	wanted     time.Duration // when the application, or a move, asked for this room
	joinsSent  int           // with the present token
	tokenAt    time.Duration
	rejoining  bool // from the end of one session until the application is told of the next
	move       move
	gate       gate
	transport  *transport // nil before Join
	next       *transport // has been asked for while transport is still in use, or is nil
	media      mediaState
	encryption encryption
	tracks     []*Track
	paused     []uint32
	// These say which lists were not empty when the application was last told.
	hasGuests, hasTalkers bool
	qualities             *signalpb.Qualities
	summaryAskers         []chan *signalpb.Summary
	// leaving is set by Leave.
	leaving bool

	mids  int
	stats Stats
}

// New checks cfg. Requests made before Join are sent right after it.
func New(cfg Config) (*Client, error) {
	urls, err := cfg.signalURLs()
	if err != nil {
		return nil, err
	}
	if cfg.Listen == nil {
		cfg.Listen = ListenUDP
	}
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, url string) (Conn, error) { return DialWebSocket(ctx, url, nil) }
	}
	if cfg.AfterFunc == nil {
		cfg.AfterFunc = func(d time.Duration, f func()) Timer { return time.AfterFunc(d, f) }
	}
	c := &Client{cfg: cfg, joined: make(chan struct{}), session: newSession(), tokenAt: clock()}
	if cfg.EncryptionKeys != nil {
		if err := c.encryption.set(cfg.EncryptionKeys); err != nil {
			return nil, err
		}
		c.cfg.EncryptionKeys, c.encryption.failures = nil, map[trackOfSession]*failure{}
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.requester, c.signal.urls = requester{client: c}, urls
	c.alarm.init(cfg.AfterFunc(math.MaxInt64, func() { c.step(c.tick) }))
	return c, nil
}

// Join enters the room, and returns when the roster has come. It keeps trying
// through temporary refusals and dead gateways. If it fails, or ctx ends first,
// the client is closed. If ctx ends while the join may yet commit, the error wraps
// ErrUndecided, and the gateway withdraws the join or has the participant leave.
func (c *Client) Join(ctx context.Context) error {
	c.mu.Lock()
	if c.err == nil && c.transport == nil {
		c.wanted = clock()
		c.useTransport(c.newTransport(false))
		if c.err == nil {
			c.alarm.set(&c.signal.join.tellAt, clock()+beatInterval)
			c.dial(false, clock())
		}
	}
	c.unlock()

	select {
	case <-c.joined:
		return nil
	case <-c.ctx.Done():
	case <-ctx.Done():
		c.abandonJoin(context.Cause(ctx))
	}
	return c.Err()
}

// WaitMedia waits for the media connection to be up. It fails with
// ErrUnreachable if the worker has not answered for five seconds.
func (c *Client) WaitMedia(ctx context.Context) error {
	for {
		c.mu.Lock()
		up, err, changed := c.media.up, c.media.err, c.media.next()
		c.mu.Unlock()
		if c.ctx.Err() != nil {
			return c.Err()
		}
		if up || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Close ends the client at once. If Leave has been called and is still pending, or was refused, the gateway
// goes on asking in the client's place. It also withdraws a pending join. Otherwise the others see the client
// leave when its resume window has passed.
func (c *Client) Close() {
	c.mu.Lock()
	finish := c.depart(ErrClosed, c.leaving || c.session.Participant == 0)
	c.unlock()
	finish()
}

// Done is closed when the client has ended.
func (c *Client) Done() <-chan struct{} { return c.ctx.Done() }

// Err is nil until the client ends. Then it is ErrLeft, ErrClosed, an *Error
// from the service, or the reason why Join or a socket failed.
func (c *Client) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// SetToken replaces the token. A call outlives its token, so only a client that
// has to join again needs a fresh one. Config.RefreshToken supplies it just in time.
func (c *Client) SetToken(token string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cfg.Token = token
}

// Session says who and where the participant is.
func (c *Client) Session() Session {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.session.Session
	s.Epoch = c.gate.mark
	return s
}

// Silence returns how long ago the worker last sent anything over the media connection, and false if it never has.
// A worker sends something every second.
func (c *Client) Silence() (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transport == nil || c.transport.ice.lastHeard == 0 {
		return 0, false
	}
	return clock() - c.transport.ice.lastHeard, true
}

// Stats returns the client's counts.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stats
}

// step takes a turn: it changes state, and then runs the callbacks that follow.
func (c *Client) step(change func(now time.Duration)) {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	if c.err == nil {
		change(clock())
	}
	c.runCallbacks()
}

// runCallbacks is entered with both locks, and releases mu.
func (c *Client) runCallbacks() {
	callbacks := c.callbacks
	c.callbacks = nil
	c.mu.Unlock()
	for _, f := range callbacks {
		f()
	}
}

// unlock releases mu outside a turn. Callbacks get a turn of their own, since
// the caller may be one.
func (c *Client) unlock() {
	if len(c.callbacks) > 0 {
		go c.step(func(time.Duration) {})
	}
	c.mu.Unlock()
}

// queue adds a callback, if it is set. None follows OnClose.
func (c *Client) queue(callback func()) {
	if callback != nil && !c.toldClosed {
		c.callbacks = append(c.callbacks, callback)
	}
}

// notify queues a callback that takes a value.
func notify[T any](c *Client, callback func(T), value T) {
	if callback != nil {
		c.queue(func() { callback(value) })
	}
}

// tick acts on every deadline that has passed, and sets the alarm for the rest.
func (c *Client) tick(now time.Duration) {
	c.alarm.clear()
	if c.alarm.due(&c.gate.until, now) {
		c.releaseGate(now)
	}
	if c.err == nil {
		c.tickSignalling(now)
		c.transport.tick(now)
		c.tickNextTransport(now)
		for _, t := range c.tracks {
			t.tick(now)
		}
	}
}

func (c *Client) end(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.alarm.timer.Stop()
	c.release(err, clock())
	if c.transport != nil {
		c.transport.close()
	}
	c.settleAll(fmt.Errorf("%w: %s", ErrUndecided, err.Error()))
	notify(c, c.cfg.OnClose, err)
	c.toldClosed = true
	c.cancel()
}

// mediaState is what WaitMedia and OnMediaState report.
type mediaState struct {
	up      bool
	err     error
	changed chan struct{}
	// unanswered is since when no ICE check has had an answer, or 0. It outlasts
	// routes, or a room that kept moving would hide a firewall.
	unanswered time.Duration
}

func (m *mediaState) next() <-chan struct{} {
	if m.changed == nil {
		m.changed = make(chan struct{})
	}
	return m.changed
}

// setMedia reports the connection as up, or as down for a reason.
func (c *Client) setMedia(err error) {
	if (err == nil && c.media.up) || (err != nil && c.media.err != nil) {
		return
	}
	if c.media.changed != nil {
		close(c.media.changed)
	}
	c.media.up, c.media.err, c.media.changed = err == nil, err, nil
	notify(c, c.cfg.OnMediaState, err)
}
