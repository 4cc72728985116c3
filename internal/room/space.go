package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Every entry that somebody asks for passes checkSpace, which is the one place that refuses for lack of space. Nothing
// is ever forgotten to make room. What an owner logs by itself, such as index ceilings and time-outs, is never refused.

const (
	// MaxState is the size of snapshot at which a room takes no more people, attributes or tracks.
	MaxState = joining.MaxState
	// maxDecided is how much of that the decisions about people may take, so that those who have left cannot
	// fill the room. Changes of grants have a reserve beyond it, so that nobody is safe from a demotion.
	maxDecided, grantsReserve = MaxState / 2, 2 << 20
	// maxKeyed is how much the answers to calls with an idempotency key may take. Ends and removals have a reserve beyond it.
	maxKeyed, keyedReserve = 4 << 20, 1 << 20

	// shortageRetry is the time to retry for what may fit later.
	shortageRetry = 10 * time.Second
)

// Space is what a room's owner knows of the space that is left, and its state does not.
type Space struct {
	// Size is at least that of a snapshot now.
	Size int
	// Now is the room's clock.
	Now time.Duration
	// Store is nil unless the room's shard or worker is short of space.
	Store *clusterpb.Shortage
	// Refused is told of each refusal.
	Refused func(*signalpb.Error)
}

// MeasureWith gives the state its source of Space. Without one, only the limits that it can measure itself hold.
func (s *State) MeasureWith(measure func() Space) { s.measure = measure }

// Cost is what an entry asks of the store's space.
type Cost struct {
	// Bulk is the size of an entry that carries a caller's text, be it only in the saved settings. Others are small, and have 0.
	Bulk int
	// Essential means that even a store that is all but full takes it.
	Essential bool
}

// Cost returns that of an entry that is yet to be added.
func (s *State) Cost(entry *logpb.Entry) Cost { return costOf(entry, s.saved) }

// Essential reports whether an entry may have been essential when it was added.
func Essential(entry *logpb.Entry) bool { return costOf(entry, nil).Essential }

// costOf takes for essential what calls in progress need, the deletion of a saved room, and the locking of an open one.
func costOf(entry *logpb.Entry, before *logpb.Saved) (cost Cost) {
	event, saved := entry.Event, entry.GetSaving().GetSaved()
	text := event.GetMessage() != nil || event.GetAttributes() != nil || event.GetMetadata() != nil ||
		event.GetRestricted().GetViewers() != nil || event.GetPublished().GetViewers() != nil || addsDispatches(entry)
	saves := saved != nil && entry.GetOpened() == nil // The store allowed for the opening when it made the log.
	if text || saves {                                //mutant:saving-costs
		cost.Bulk = proto.Size(entry)
	}
	locks := saves && !text && closes(before.GetPolicy(), saved.Policy)
	inCall := entry.GetCredentials().GetContinues() != 0 || entry.Brought != nil
	newcomer := event.GetJoined() != nil && !inCall || beginsWait(event)
	cost.Essential = !newcomer && (cost.Bulk == 0 || locks)
	return cost
}

func beginsWait(event *signalpb.Event) bool {
	return event.GetGuest().GetState() == signalpb.Guest_STATE_WAITING
}

// WorkerMemory is the resource of a shortage that is the worker's, and not the shard's.
const WorkerMemory = "worker memory"

// StoreShort is the refusal of what there is no space to keep.
func StoreShort(resource string) *signalpb.Error {
	keeper := "the store"
	if resource == WorkerMemory {
		keeper, resource = "the room's worker", "memory"
	}
	return retryLater(refuse(signalpb.Error_CODE_FULL, "%s is short of %s: try again later", keeper, resource))
}

func retryLater(refusal *signalpb.Error) *signalpb.Error {
	refusal.RetryAfterMs = uint32(shortageRetry.Milliseconds())
	return refusal
}

// fit turns an entry for which there is no space into a rejection.
func (s *State) fit(entry *logpb.Entry) *logpb.Entry {
	if refusal := s.checkSpace(entry); refusal != nil {
		Reject(entry, refusal)
	}
	return entry
}

// space returns only the zero value without a source.
func (s *State) space() Space {
	if s.measure == nil {
		return Space{Refused: func(*signalpb.Error) {}}
	}
	return s.measure()
}

// free is how many bytes of the state are neither taken nor held for somebody who is invited. It may be negative.
func (s *State) free(space Space) int { return MaxState - space.Size - s.ReservedSize() }

// checkSpace returns the reason why an entry does not fit in the room or in the store, or nil if it does.
func (s *State) checkSpace(entry *logpb.Entry) *signalpb.Error {
	space := s.space()
	refusal := s.checkAgainst(space, entry)
	if refusal != nil {
		space.Refused(refusal)
	}
	return refusal
}

func (s *State) checkAgainst(space Space, entry *logpb.Entry) *signalpb.Error {
	event, store, barred, mostDecided := entry.Event, space.Store, barredBy(entry.Event), maxDecided
	if event.GetGranted() != nil {
		mostDecided += grantsReserve
	}
	ends := barred != "" || event.GetEnded() != nil || deletesSaved(entry)
	grows := event.GetJoined() != nil || beginsWait(event) || event.GetAttributes() != nil || event.GetPublished() != nil
	const limit = signalpb.Error_CODE_LIMIT
	switch {
	case store.GetSevere() && !Essential(entry):
		return StoreShort(store.Resource)
	case store.GetSavedFull() && s.addsSaved(entry):
		return retryLater(refuse(signalpb.Error_CODE_FULL, "saved rooms take all the space that the store has for them: delete some, or make the room temporary"))
	// This comes before any final refusal, which its key would have to keep.
	case entry.Digest != 0 && !s.hasRoomForKey(ends, space.Now):
		return retryLater(refuse(limit, "the room is at its limit of idempotency keys, which lapse 10 minutes after their meeting's end"))
	case grows && s.free(space) <= 0:
		return joining.StateFull()
	case s.decidedSize+s.DepartedSize() >= mostDecided && s.addsDecisions(entry):
		return refuse(limit, "the changed grants and attributes of those who are or were in the meeting are at their limit of %d MiB", mostDecided>>20)
	case barred != "" && !s.CanRemove(barred):
		return tooManyRemovals()
	}
	return nil
}

func tooManyRemovals() *signalpb.Error {
	return refuse(signalpb.Error_CODE_LIMIT, "the room is at its limit of %d removals: readmit somebody first", joining.MaxRemovals)
}

// hasRoomForKey reports whether the log can remember another idempotency key, and forget none that has yet to lapse.
func (s *State) hasRoomForKey(reserved bool, now time.Duration) bool {
	fits := s.commands.keyedSize < maxKeyed || reserved && s.commands.keyedSize < maxKeyed+keyedReserve
	return fits || s.commands.oldestKeyLapsed(now.Microseconds())
}

// barredBy returns the identity whose tokens an event keeps out, or "".
func barredBy(event *signalpb.Event) string {
	switch {
	case event.GetLeft().GetReason() == signalpb.Leave_REASON_REMOVED:
		return event.GetLeft().Identity
	case event.GetGuest().GetState() == signalpb.Guest_STATE_DENIED:
		return event.GetGuest().Identity
	}
	return event.GetBarred().GetIdentity()
}

func (s *State) addsSaved(entry *logpb.Entry) bool {
	next := entry.GetSaving().GetSaved()
	// A change of policy adds a few bytes at most, and must be able to lock a room that is saved already.
	return next != nil && (s.saved == nil || len(next.Metadata) > len(s.saved.Metadata))
}

// redecide replaces a member's attribute overrides and override. A meeting never drops those, and nobody can be kept from leaving, so they count from when they are made.
func (s *State) redecide(m *logpb.Member, attributeOverrides map[string]*logpb.AttributeOverride, override *logpb.Override) {
	s.decidedSize -= joining.DecidedSize(m.Participant.GetIdentity(), m)
	m.AttributeOverrides, m.Override = attributeOverrides, override
	s.decidedSize += joining.DecidedSize(m.Participant.GetIdentity(), m)
}

// addsDecisions reports whether an entry would make or lengthen what the meeting remembers about an identity.
func (s *State) addsDecisions(entry *logpb.Entry) bool {
	event := entry.Event
	if change := event.GetAttributes(); change != nil {
		return change.Participant != event.Actor && addsAttributeOverrides(s.members[change.Participant], change.Values, event.Actor == 0)
	}
	if who := event.GetJoined(); who != nil { // A newer token's values take the place of those that the admin API set.
		departed := s.LastSession(who.Identity)
		attributeOverrides, _ := carriedAttributeOverrides(departed, entry.GetCredentials(), who.Attributes)
		for key, attributeOverride := range attributeOverrides {
			if len(attributeOverride.Value) > len(departed.AttributeOverrides[key].GetValue()+departed.AdminAttributes[key]) {
				return true
			}
		}
	}
	return event.GetGranted() != nil || entry.RejoinedAs != nil
}
