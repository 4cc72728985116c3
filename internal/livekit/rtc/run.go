package rtc

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// This file gives a call its goroutine and its clock.

// run calls begin, and then serves the call until it ends.
func (c *call) run(begin func()) {
	defer c.finish()
	next := c.step(time.Now(), begin, c.keepTicking)
	if c.socket != nil {
		go c.listen(c.socket)
	}
	alarm := time.NewTimer(tick)
	defer alarm.Stop()
	for set := (time.Time{}); c.ending == nil; next = c.step(time.Now(), c.mail.Take()...) {
		if !next.After(c.now) {
			continue
		}
		if !next.Equal(set) {
			set = next
			alarm.Reset(time.Until(next))
		}
		select {
		case <-c.up.session.Ready():
		case <-c.down.session.Ready():
		case <-c.mail.Filled:
		case <-alarm.C:
			set = time.Time{}
		}
	}
}

// finish also keeps a panic to the call that has caused it.
func (c *call) finish() {
	if cause := recover(); cause != nil {
		slog.Error("call failed", "protocol", "livekit", "room", c.meeting.Name, "error", actor.Panicked(cause))
		c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the gateway has a bug"))
	}
	level := slog.LevelDebug
	if c.ending.next == livekitpb.Leave_NEXT_REJOIN || c.ending.reason == livekitpb.DisconnectReason_JOIN_FAILURE {
		level = slog.LevelInfo
	}
	if c.ending.next == livekitpb.Leave_NEXT_REJOIN && c.ending.reason != livekitpb.DisconnectReason_MIGRATION {
		rejoins.Inc()
	}
	slog.Log(c.ctx, level, "call ended", "protocol", "livekit", "room", c.meeting.Name, "identity", c.self.GetIdentity(), "why", c.ending.why)
	if !c.ending.moved {
		c.send(c.ending.message())
	}
	c.socket.close()
	c.cancel()
	calls.Dec()
	c.handover.linger(c.session)
	for _, conn := range c.connections() {
		// An evicted session collects messages until her next one replaces it.
		conn.close(c.ending.moved || conn == c.up && (c.eviction.told || c.hello.isBot() && !c.left))
	}
	if c.socket != nil {
		<-c.socket.flushed
	}
}

// do has the call's goroutine run f, and reports whether it has. It has not if the call is over.
func (c *call) do(f func()) bool {
	done := make(chan struct{})
	c.input(func() {
		f()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// listen passes a socket's messages to the call, which must have been given that socket first.
func (c *call) listen(sock *socket) {
	for {
		m, size, err := sock.read()
		if err != nil {
			break
		}
		c.session.Pace(c.ctx, size/signalDiscount)
		c.do(func() {
			if c.socket == sock {
				c.fromClient(m)
				c.negotiator.sendAnswer()
			}
		})
	}
	sock.close()
	c.input(func() {
		if c.socket == sock {
			c.socket = nil
		}
	})
}

// takeOver returns once there is a call, or can be none.
func (s *Server) takeOver(r *http.Request, h *hello) (*takeover, error) {
	ctx, cancel := context.WithTimeout(context.Background(), takeoverTimeout)
	defer cancel()
	t, err := s.newTakeover(h)
	if err != nil {
		return nil, err
	}
	err = t.attach(ctx, s.Opener(r))
	for ticks := time.Tick(askInterval / 2); err == nil; {
		err = t.step(time.Now())
		if err != nil || t.call != nil {
			break
		}
		select {
		case <-t.sessions[0].session.Ready():
		case <-t.sessions[len(t.sessions)-1].session.Ready():
		case <-ticks:
		case <-ctx.Done():
			err = fmt.Errorf("neither the last gateway nor the owner has answered: %w", ctx.Err())
		}
	}
	if err != nil {
		for _, taken := range t.sessions {
			taken.session.Close()
		}
	}
	return t, err
}

// linger repeats the answer for as long as the question is repeated, since a handoff of the room may have dropped it.
func (h handover) linger(d *delegate.Delegate) {
	if h.answer == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	quiet := time.AfterFunc(handoverLinger, cancel)
	for m, err := d.Next(ctx); err == nil; m, err = d.Next(ctx) {
		if askerOf(m.GetHandover()) == h.asker || m.GetAttached() != nil {
			quiet.Reset(handoverLinger)
			d.SendHandover(h.answer)
		}
	}
}
