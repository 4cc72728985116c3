package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// encryptionVersion is the first room version whose workers all keep encrypted tracks from those who would play them as noise.
const encryptionVersion = 5

func encrypted(track *signalpb.Track) bool {
	return track.Encryption != signalpb.Encryption_ENCRYPTION_NONE
}

// checkEncryption refuses a transport that cannot have its encryption yet, and a standard player that would be shown encrypted tracks.
func (s *State) checkEncryption(t *signalpb.Transport) *signalpb.Error {
	shown := func(track *signalpb.Track) bool {
		return encrypted(track) && (t.View.Identity == "" || track.Participant == s.byIdentity[t.View.Identity])
	}
	switch {
	case signalpb.Encryption_name[int32(t.Encryption)] == "":
		return refuse(signalpb.Error_CODE_INVALID, "there is no encryption %d", t.Encryption)
	case s.Version() < encryptionVersion && t.Encryption != signalpb.Encryption_ENCRYPTION_NONE:
		return TooNew("end-to-end encryption is possible")
	case t.Unsignalled && t.View != nil && slices.ContainsFunc(s.Tracks(), shown):
		return refuse(signalpb.Error_CODE_INVALID, "the meeting is encrypted end to end, and a WHEP player has no key")
	}
	return nil
}

// checkRecordable refuses a recording that would lack some of the meeting from its start.
func (s *State) checkRecordable() *signalpb.Error {
	if slices.ContainsFunc(s.Tracks(), encrypted) {
		return refuse(signalpb.Error_CODE_INVALID, "the meeting is encrypted end to end, and a recorder has no key")
	}
	return nil
}
