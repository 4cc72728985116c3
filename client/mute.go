package client

import "github.com/lanternwork/lantern/proto/signalpb"

// muting says whether a track is sent.
type muting struct {
	// wished is the application's last word, and inRoom what the room has decided.
	wished, inRoom bool
	// unmutes counts those that are undecided.
	unmutes int
}

// muted leaves out the unmutes that are undecided.
func (m *muting) muted() bool { return m.wished || m.inRoom }

func (m *muting) silent() bool { return m.wished || m.inRoom && m.unmutes == 0 }

// SetMuted stops or restarts sending at once. A mute holds whatever becomes of
// the request. After an unmute that is refused, the track is as the roster shows it.
func (t *Track) SetMuted(muted bool) *Request {
	t.c.mu.Lock()
	defer t.c.unlock()
	return t.setMuted(muted)
}

func (t *Track) setMuted(muted bool) *Request {
	wasSilent := t.silent()
	request := t.request(func() *signalpb.Change { return muteChange(t.id, muted) })
	t.wished = muted
	if muted {
		t.held = nil
	} else if request.outcome == nil {
		t.unmutes++
		request.effect = func(Outcome) { t.unmutes-- }
	}
	if wasSilent && !t.silent() {
		t.requestKeyframes()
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
	if t := c.trackWithID(e.GetMuted().GetTrack()); t != nil && (e.GetMuted().GetMuted() || e.Actor == c.session.Participant) {
		t.inRoom = e.GetMuted().GetMuted()
	}
	if t := c.trackWithID(e.GetUnpublished().GetTrack()); t != nil {
		t.stop()
	}
}
