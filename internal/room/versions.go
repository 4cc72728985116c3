package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Raise returns the entry that brings a log up to the cluster's version, or nil if none is needed.
// An owner logs it before it decides anything, so only replay meets a version below the cluster's.
func (s *State) Raise(cluster uint32) *logpb.Entry {
	if s.settings == nil || cluster <= s.Version() { //mutant:raise-version
		return nil
	}
	settings := proto.CloneOf(s.settings)
	settings.Version = cluster
	return &logpb.Entry{Detail: &logpb.Entry_Opened{Opened: settings}}
}
