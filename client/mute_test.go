package client

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

var microphone = TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE}

// commit feeds the next event, which is a mute or unmute of the published track.
func (r *rig) commit(actor uint32, counter uint64, muted bool) {
	at := r.Session().Position + 1
	r.feed(1, at, at, &signalpb.Event{Position: at, Actor: actor, Counter: counter, Kind: &signalpb.Event_Muted{Muted: &signalpb.Mute{Track: trackID, Muted: muted}}})
}

func (r *rig) grant(request *Request) {
	r.commit(self, request.Counter, request.Change.GetMute().GetMuted())
}

func TestATrackIsSentAndPublishedAgainAsItsOutcomesSay(t *testing.T) {
	for name, c := range map[string]struct {
		play func(r *rig, track *Track)
		sent bool
	}{
		"an unmute that follows a moderator's mute in the log": {func(r *rig, track *Track) {
			unmute := track.SetMuted(false)
			r.commit(self+1, 1, true)
			r.grant(unmute)
		}, true},
		"a moderator's mute that follows an unmute": {func(r *rig, track *Track) {
			r.grant(track.SetMuted(false))
			r.commit(self+1, 1, true)
		}, false},
		"a refused unmute": {func(r *rig, track *Track) { r.refuse(track.SetMuted(false).Counter) }, false},
		"two unmutes, of which the first is refused": {func(r *rig, track *Track) {
			first, second := track.SetMuted(false), track.SetMuted(false)
			r.refuse(first.Counter)
			r.grant(second)
		}, true},
		"two unmutes, of which the second is refused": {func(r *rig, track *Track) {
			first, second := track.SetMuted(false), track.SetMuted(false)
			r.refuse(second.Counter)
			r.grant(first)
		}, true},
		"two unmutes around a moderator's mute": {func(r *rig, track *Track) {
			first, second := track.SetMuted(false), track.SetMuted(false)
			r.grant(first)
			r.commit(self+1, 1, true)
			r.grant(second)
		}, true},
		"an unmute, and then a refused mute": {func(r *rig, track *Track) {
			unmute, mute := track.SetMuted(false), track.SetMuted(true)
			r.refuse(mute.Counter)
			r.grant(unmute)
		}, false},
		"a refused mute, and a refused unmute": {func(r *rig, track *Track) {
			r.grant(track.SetMuted(false))
			r.refuse(track.SetMuted(true).Counter)
			r.refuse(track.SetMuted(false).Counter)
		}, true},
		"a mute, and an unmute at once": {func(r *rig, track *Track) {
			mute, unmute := track.SetMuted(true), track.SetMuted(false)
			r.grant(mute)
			r.grant(unmute)
		}, true},
		"a moderator who mutes everybody": {func(r *rig, track *Track) {
			r.grant(track.SetMuted(false))
			r.grant(r.Mute(trackID))
		}, false},
		"an unmute through Submit": {func(r *rig, _ *Track) { r.grant(r.Submit(muteChange(trackID, false))) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			inCall(t, func(r *rig) {
				track := r.publish(microphone)
				r.grant(track.SetMuted(true))
				c.play(r, track)
				r.write(track, Sample{Data: []byte("speech")})
				sent := len(r.takeRTP()) > 0
				r.closeWith(signalpb.Error_CODE_REJOIN, 0)
				r.one()
				r.attach(2, false)
				if open := !r.one().GetRequest().GetChange().GetPublish().GetMuted(); sent != c.sent || open != c.sent {
					r.t.Errorf("after %s the track is sent: %v, and published again unmuted: %v", name, sent, open)
				}
			})
		})
	}
}

func TestAMicrophoneThatLostItsGrantUnseenIsPublishedAgainMuted(t *testing.T) {
	inCall(t, func(r *rig) {
		r.publish(microphone)
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		r.one()
		r.attach(2, false)
		forbid := func(counter uint64) {
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: &signalpb.Refusal{
				Counter: counter, Error: &signalpb.Error{Code: signalpb.Error_CODE_FORBIDDEN},
			}}})
		}
		forbid(r.one().GetRequest().GetCounter())
		again := r.one().GetRequest()
		if !again.GetChange().GetPublish().GetMuted() {
			r.t.Errorf("the request is %v", again)
		}
		forbid(again.Counter)
		if len(r.conn().take()) > 0 {
			r.t.Error("the client asked a third time")
		}
	})
}
