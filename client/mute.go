package client

import "github.com/lanternwork/lantern/proto/signalpb"

// muting says whether a track is sent. Any mute holds at once, and an unmute only for as long as it is not refused.
type muting struct {
	// muted leaves out the unmutes that are undecided.
	muted bool
	// mutes counts the application's own, each of which voids the unmutes before it.
	mutes int
	// unmutes are undecided, and not void.
	unmutes int
}

func (m *muting) silent() bool { return m.muted && m.unmutes == 0 }

// SetMuted stops or restarts sending at once. A mute holds whatever becomes of
// the request, and an unmute only if it is acknowledged.
func (t *Track) SetMuted(muted bool) *Request {
	t.c.mu.Lock()
	defer t.c.unlock()
	return t.setMuted(muted)
}

func (t *Track) setMuted(muted bool) *Request {
	change := func() *signalpb.Change { return muteChange(t.id, muted) }
	if muted {
		t.muting, t.held = muting{muted: true, mutes: t.mutes + 1}, nil
		return t.request(change)
	}
	request, mutes := t.request(change), t.mutes
	if request.outcome != nil {
		return request
	}
	if t.silent() {
		t.requestKeyframes()
	}
	t.unmutes++
	request.effect = func(o Outcome) {
		if t.mutes == mutes {
			t.unmutes--
			t.muted = t.muted && o.Err != nil
		}
	}
	return request
}

// trackWithID returns one of the client's own tracks, or nil.
func (c *Client) trackWithID(id uint32) *Track {
	for _, t := range c.tracks {
		if id != 0 && t.id == id {
			return t
		}
	}
	return nil
}

// applyToTracks obeys whoever mutes or ends a track. Only the application can turn one back on.
func (c *Client) applyToTracks(e *signalpb.Event) {
	if t := c.trackWithID(e.GetMuted().GetTrack()); t != nil && e.GetMuted().GetMuted() {
		t.muted = true
	}
	if t := c.trackWithID(e.GetUnpublished().GetTrack()); t != nil {
		t.stop()
	}
}
