package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func encrypted(track *signalpb.Track) bool {
	return track.Encryption != signalpb.Encryption_ENCRYPTION_NONE
}

// checkEncryption refuses an unknown encryption, and a standard player that would be shown encrypted tracks.
func (s *State) checkEncryption(t *signalpb.Transport) *signalpb.Error {
	shown := func(track *signalpb.Track) bool {
		return encrypted(track) && (t.View.Identity == "" || track.Participant == s.byIdentity[t.View.Identity])
	}
	switch {
	case signalpb.Encryption_name[int32(t.Encryption)] == "":
		return refuse(signalpb.Error_CODE_INVALID, "there is no encryption %d", t.Encryption)
	case t.Unsignalled && t.View != nil && slices.ContainsFunc(s.Tracks(), shown):
		return refuse(signalpb.Error_CODE_INVALID, "the meeting is encrypted end to end, and a WHEP player has no key")
	}
	return nil
}

// checkRecordable refuses a recording that would lack some of the meeting from its start, or that has only people with keys to wait for.
func (s *State) checkRecordable() *signalpb.Error {
	// Any of LiveKit's clients may have keys, and only its tracks show whether it does.
	hasKey := func(m *logpb.Member) bool {
		return m.GetCredentials().GetTransport().GetEncryption() == signalpb.Encryption_ENCRYPTION_SFRAME
	}
	if slices.ContainsFunc(s.Tracks(), encrypted) || len(s.tracks) == 0 && slices.ContainsFunc(s.Members(), hasKey) {
		return refuse(signalpb.Error_CODE_INVALID, "the meeting is encrypted end to end, and a recorder has no key")
	}
	return nil
}
