package rtc

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// This file gives a call its turns and its clock. A call has no goroutine, since waking one costs more than most steps.

// runner lets one goroutine at a time step a call.
type runner struct {
	*call
	sid string
	mu  sync.Mutex
	// alarm is set for due.
	alarm *time.Timer
	due   time.Time
}

// run calls begin, and has the call served from then on. The listener is nil if the client has gone.
func (s *Server) run(c *call, l *listener, begin func()) {
	r := &runner{call: c}
	r.mu.Lock()
	defer r.mu.Unlock()
	c.wake = s.Task(c.meeting.Name, func() { r.do() })
	r.alarm = time.AfterFunc(tick, c.wake)
	for _, conn := range c.connections() {
		conn.session.OnReady(c.wake)
	}
	s.add(r)
	r.turn(begin, c.keepTicking)
	if l != nil {
		l.start(r)
	}
}

// do takes a step with some inputs, and reports whether it has. It has not if the call is over.
func (r *runner) do(inputs ...func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ending != nil {
		return false
	}
	r.turn(append(r.mail.Take(), inputs...)...)
	return true
}

// turn needs the lock. It keeps a panic to the call that has caused it.
func (r *runner) turn(inputs ...func()) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("call failed", "protocol", "livekit", "room", r.meeting.Name, "error", actor.Panicked(cause))
			r.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the gateway has a bug"))
		}
		if r.ending != nil {
			r.finish()
		}
	}()
	switch next := r.step(time.Now(), inputs...); {
	case !next.After(r.now):
		r.wake()
	case !next.Equal(r.due):
		r.due = next
		r.alarm.Reset(next.Sub(r.now))
	}
}

func (r *runner) finish() {
	c := r.call
	r.alarm.Stop()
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
	go func() {
		c.handover.linger(c.session)
		for _, conn := range c.connections() {
			// An evicted session collects messages until her next one replaces it.
			conn.close(c.ending.moved || conn == c.up && (c.eviction.told || c.hello.isBot() && !c.left))
		}
		c.server.remove(r)
	}()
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
