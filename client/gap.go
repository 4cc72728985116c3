package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// flowingWithin is how recent a stream's last packet must be for a handoff to have interrupted it.
const flowingWithin = 2 * silence

// gap measures how long a handoff interrupted the slowest stream, for the operators.
type gap struct {
	// streams are the audio slots together, since talkers may swap those at a
	// handoff, and then each video slot.
	streams  []gapStream
	epoch    uint64 // of the handoff being measured, or 0
	longest  time.Duration
	reportAt time.Duration
	// soundUntil is set for a drain, which loses nothing: sound that comes later was paused by its talker.
	soundUntil time.Duration
	// hushed says that nobody was talking, by the last word. A talker slot goes on
	// carrying silence, which a crashed worker's successor does not take up.
	hushed bool
}

type gapStream struct {
	track   uint32
	last    time.Duration
	epoch   uint64        // of the last packet
	stopped time.Duration // when the room last gave a reason for it to stop
	awaited bool
}

// begin is called at a new route. It awaits the streams that were flowing until the worker fell quiet.
func (g *gap) begin(c *Client, epoch uint64, seamless bool, quietSince, now time.Duration) {
	g.soundUntil = 0
	if seamless {
		g.soundUntil = now + flowingWithin
	}
	for i := range g.streams {
		s := &g.streams[i]
		flowing := quietSince-s.last < flowingWithin && s.last-s.stopped > flowingWithin && (i > 0 || !g.hushed)
		s.awaited = s.awaited || flowing && s.epoch < epoch
		if s.awaited {
			g.epoch = epoch
			c.alarm.set(&g.reportAt, now+longestGap)
		}
	}
}

// media takes a packet that holds part of a frame.
func (g *gap) media(c *Client, from Origin, now time.Duration) {
	i := max(from.Slot-audioSlots+1, 0)
	for len(g.streams) <= i {
		g.streams = append(g.streams, gapStream{})
	}
	s := &g.streams[i]
	if s.awaited && from.Epoch >= g.epoch {
		s.awaited = false
		if i > 0 || g.soundUntil == 0 || now < g.soundUntil {
			g.longest = max(g.longest, now-s.last)
		}
		g.finish(c)
	}
	s.track, s.epoch, s.last = from.Track, from.Epoch, now
}

// talkers stops waiting for sound once it is known that nobody is talking.
func (g *gap) talkers(c *Client, news *signalpb.Talkers) {
	g.hushed = len(news.GetTracks()) == 0
	if g.hushed && news.GetComplete() && len(g.streams) > 0 {
		g.streams[0].awaited = false
		g.finish(c)
	}
}

// event stops waiting for the streams that have ended for reasons of their own.
func (g *gap) event(c *Client, e *signalpb.Event, now time.Duration) {
	for i := range g.streams {
		s := &g.streams[i]
		var stopped bool
		switch kind := e.Kind.(type) {
		case *signalpb.Event_Muted:
			stopped = kind.Muted.Muted && kind.Muted.Track == s.track
		case *signalpb.Event_Unpublished:
			stopped = kind.Unpublished.Track == s.track
		case *signalpb.Event_Subscribed:
			stopped = e.Actor == c.session.Participant && int(kind.Subscribed.Slot)+1 == i && kind.Subscribed.Track != s.track
		case *signalpb.Event_Granted:
			stopped = kind.Granted.Participant == c.session.Participant && !kind.Granted.Grants.GetSubscribe()
		case *signalpb.Event_Left:
			listed := c.session.roster.Track(s.track) != nil
			stopped = !listed
		}
		if stopped {
			s.stopped, s.awaited = now, false
		}
	}
	g.finish(c)
}

// tick counts a picture that has not come back as frozen until now. Sound is
// left out, since its talker may simply have finished, and so is a publisher who has gone.
func (g *gap) tick(c *Client, now time.Duration) {
	if !c.alarm.due(&g.reportAt, now) {
		return
	}
	for i := range g.streams {
		s := &g.streams[i]
		track := c.session.roster.Track(s.track)
		gone := track != nil && c.quality(track.Participant) == QualityAway
		if s.awaited && i > 0 && !gone {
			g.longest = max(g.longest, now-s.last)
		}
		s.awaited = false
	}
	g.finish(c)
}

// finish reports the gap once no stream is awaited.
func (g *gap) finish(c *Client) {
	for _, s := range g.streams {
		if s.awaited {
			return
		}
	}
	if g.longest > 0 {
		report := &signalpb.Report{Epoch: g.epoch, GapMs: uint32(g.longest.Milliseconds())}
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
	}
	g.epoch, g.longest, g.reportAt = 0, 0, 0
}
