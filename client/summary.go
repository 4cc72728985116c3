package client

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// These are as in docs/protocol.md, under "Freezes".
const (
	leastFreeze, freezeFactor = 300 * time.Millisecond, 3
	leastLastFreeze           = time.Second
	freezeMemory, maxFreezes  = 2 * time.Minute, 128
)

// Summary asks how the session has gone so far. It waits through a reconnection or a handoff, so do not call it from a callback.
func (c *Client) Summary(ctx context.Context) (*signalpb.Summary, error) {
	answer := make(chan *signalpb.Summary, 1)
	c.mu.Lock()
	c.summaryAskers = append(c.summaryAskers, answer)
	if c.err == nil {
		c.report(nil, clock())
	}
	c.unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.summaryAskers = slice.Without(c.summaryAskers, answer)
	}()
	select {
	case summary := <-answer:
		return summary, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-c.ctx.Done():
		return nil, c.Err()
	}
}

func (c *Client) takeSummary(summary *signalpb.Summary) {
	for _, asker := range c.summaryAskers {
		asker <- summary
	}
	c.summaryAskers = nil
}

// report sends some freezes, and any open question for a summary. Without an owner to hear them, they wait for the next Attached.
func (c *Client) report(some []freeze, now time.Duration) {
	if conn := c.signal.conn; conn == nil || conn.attachment == 0 || len(some)+len(c.summaryAskers) == 0 {
		return
	}
	report := &signalpb.Report{WantsSummary: len(c.summaryAskers) > 0}
	for _, f := range some {
		report.Freezes = append(report.Freezes, &signalpb.FreezeReport{
			Number: f.number, Track: f.track, LengthMs: uint32(f.length.Milliseconds()), AgeMs: uint32(max(now-f.ended, 0).Milliseconds()),
		})
	}
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
}

// freezes notices the cameras that stand still, and tells the room's owner.
type freezes struct {
	// subscribed has each slot's track, and watched those of them that are unmuted cameras.
	subscribed map[uint32]uint32
	watched    map[uint32]*frameTimes
	recent     []freeze
	count      uint32
}

// frameTimes has the time of a camera's last frame, or 0, and the usual time between two.
type frameTimes struct{ last, usual time.Duration }

type freeze struct {
	number, track uint32
	length, ended time.Duration
}

// event takes one that the roster has applied.
func (f *freezes) event(c *Client, e *signalpb.Event, now time.Duration) {
	s := &c.session
	switch sub := e.GetSubscribed(); {
	case sub != nil && e.Actor == s.Participant:
		if f.subscribed == nil {
			f.subscribed = map[uint32]uint32{}
		}
		f.subscribed[sub.Slot] = sub.Track
	case e.GetGranted().GetParticipant() == s.Participant && !e.GetGranted().GetGrants().GetSubscribe():
		clear(f.subscribed)
	case e.GetMuted() == nil && e.GetUnpublished() == nil && e.GetLeft() == nil:
		return
	}
	watched := map[uint32]*frameTimes{}
	for _, id := range f.subscribed {
		if track := s.roster.Track(id); track.GetSource() == signalpb.Source_SOURCE_CAMERA && !track.Muted {
			watched[id] = &frameTimes{}
		}
	}
	f.watch(c, watched, now)
}

// watch goes on with other cameras. One that was frozen when it went has been so until now.
func (f *freezes) watch(c *Client, watched map[uint32]*frameTimes, now time.Duration) {
	for id, times := range f.watched {
		if watched[id] != nil {
			watched[id] = times
		} else {
			f.judge(c, id, leastLastFreeze, now)
		}
	}
	f.watched = watched
}

// frame takes one that a decoder can use.
func (f *freezes) frame(c *Client, track uint32, now time.Duration) {
	times := f.watched[track]
	if times == nil {
		return
	}
	f.judge(c, track, leastFreeze, now)
	if times.last != 0 {
		times.usual += (min(now-times.last, max(leastFreeze, freezeFactor*times.usual)) - times.usual) / 4
	}
	times.last = now
}

func (f *freezes) judge(c *Client, track uint32, least, now time.Duration) {
	if times := f.watched[track]; times.last != 0 && now-times.last >= max(least, freezeFactor*times.usual) {
		f.count++
		f.recent = slice.Newest(append(f.recent, freeze{f.count, track, now - times.last, now}), maxFreezes)
		c.report(f.recent[len(f.recent)-1:], now)
	}
}

// attached repeats the recent freezes, which the last connection or the last owner may have lost.
func (f *freezes) attached(c *Client, now time.Duration) {
	f.recent = slices.DeleteFunc(f.recent, func(old freeze) bool { return now-old.ended > freezeMemory })
	c.report(f.recent, now)
}
