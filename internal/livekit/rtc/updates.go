package rtc

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Proxies limit the size of a request, and so of a token. It has her waiting updates as she has sent them while those take
// no more than maxUnfolded bytes. Beyond that they are folded: each keeps only the values that no later one replaces.
// maxFolded holds the most attributes that a room takes, however short their keys are.
const maxUnfolded, maxFolded = 2 << 10, 4 * room.MaxAttributes

// waitingUpdates is a list, in order, of changes to a participant's name, metadata and attributes.
type waitingUpdates []waitingUpdate

type waitingUpdate struct {
	// rest is what later updates leave of asked, or nil.
	asked, rest *livekitpb.UpdateSelf
}

// with returns a longer list, and leaves this one as it is.
func (w waitingUpdates) with(m *livekitpb.UpdateSelf) waitingUpdates {
	longer := make(waitingUpdates, 0, len(w)+1)
	for _, u := range w {
		longer = append(longer, waitingUpdate{u.asked, without(u.rest, m)})
	}
	return append(longer, waitingUpdate{m, m})
}

// without returns the values of an update that a later one does not replace, or nil if there are none.
func without(m, later *livekitpb.UpdateSelf) *livekitpb.UpdateSelf {
	if m == nil {
		return nil
	}
	rest := &livekitpb.UpdateSelf{Request: m.Request, Attributes: maps.Clone(m.Attributes)}
	maps.DeleteFunc(rest.Attributes, func(key, _ string) bool {
		_, replaced := later.Attributes[key]
		return replaced
	})
	if later.Name == "" {
		rest.Name = m.Name
	}
	if later.Metadata == "" {
		rest.Metadata = m.Metadata
	}
	if rest.Name == "" && rest.Metadata == "" && len(rest.Attributes) == 0 {
		return nil
	}
	return rest
}

func (w waitingUpdates) asked() (all []*livekitpb.UpdateSelf) {
	for _, u := range w {
		all = append(all, u.asked)
	}
	return all
}

func (w waitingUpdates) folded() (all []*livekitpb.UpdateSelf) {
	for _, u := range w {
		if u.rest != nil {
			all = append(all, u.rest)
		}
	}
	return all
}

func sizeOf(updates []*livekitpb.UpdateSelf) int {
	return proto.Size(&livekitpb.Call{Updates: updates})
}

// merged returns one update with the last values of all, which answers no request of the client's.
func merged(updates []*livekitpb.UpdateSelf) *livekitpb.UpdateSelf {
	all := new(livekitpb.UpdateSelf)
	for _, m := range updates {
		proto.Merge(all, m)
	}
	all.Request = 0
	return all
}
