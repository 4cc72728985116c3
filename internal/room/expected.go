package room

import "github.com/lanternwork/lantern/proto/logpb"

// announce has an entry replace the number of people who are announced for the meeting.
func (s *State) announce(entry *logpb.Entry, size uint32) *logpb.Entry {
	entry.ExpectedSize = &size
	return entry
}

// RaiseExpected has a join's entry announce the size in its token, unless the running meeting expects as many.
func (s *State) RaiseExpected(entry *logpb.Entry, size uint32) *logpb.Entry {
	if size <= s.expectedSize {
		return entry
	}
	return s.announce(entry, size)
}

// OnlyRaisesExpected reports whether an entry's size is a token's. The store may have a greater one, from before version.ExpectedSize.
func OnlyRaisesExpected(entry *logpb.Entry) bool {
	return entry.Event.GetJoined() != nil || beginsWait(entry.Event)
}
