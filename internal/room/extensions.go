package room

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// twoByteExtensionsVersion is the first room version whose workers can all send extension ids above 14.
const twoByteExtensionsVersion = 4

// checkExtensions refuses a transport that some worker which may take the room over would send broken headers to.
func (s *State) checkExtensions(t *signalpb.Transport) *signalpb.Error {
	if s.Version() < twoByteExtensionsVersion && media.SendsTwoByteExtensions(t) {
		return refuse(signalpb.Error_CODE_INVALID, "header extension ids above 14 need the cluster's upgrade to be finished")
	}
	return cmp.Or(s.checkStandardClient(t), s.checkEncryption(t))
}
