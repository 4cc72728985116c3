package room

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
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

// TooNew is the refusal of something that a worker of the previous release would not understand.
func TooNew(what string) *signalpb.Error {
	return refuse(signalpb.Error_CODE_INVALID, "%s only after 'lantern upgrade finish'", what)
}

// checkServable refuses a transport that the room cannot serve.
func (s *State) checkServable(t *signalpb.Transport) *signalpb.Error {
	return cmp.Or(checkStandardClient(t), s.checkEncryption(t))
}
