package admin

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) listRooms() (proto.Message, error) {
	shards, err := c.inspect(true)
	if err != nil {
		return nil, err
	}
	var rooms []*adminpb.Room
	for _, shard := range shards {
		for _, r := range shard.GetRooms() {
			rooms = append(rooms, &adminpb.Room{
				Name: r.GetRoom(), Epoch: r.GetClaim().GetEpoch(), Worker: r.GetClaim().GetOwner().GetName(),
				Position: r.GetPosition(), Participants: r.GetParticipants(), Quarantined: new(r.GetQuarantined()),
			})
		}
	}
	slices.SortFunc(rooms, func(a, b *adminpb.Room) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return &adminpb.Rooms{Rooms: rooms}, nil
}

// createRoom also succeeds for a room that exists.
func (c *call) createRoom() (proto.Message, error) {
	var m adminpb.CreateRoom
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	if err := c.enter(m.GetName()); err != nil {
		return nil, err
	}
	if len(m.GetMetadata()) > room.MaxMetadata {
		return nil, refusal(signalpb.Error_CODE_LIMIT, "the metadata may be %d bytes at most", room.MaxMetadata)
	}
	created, err := c.create(&m)
	if errors.Is(err, ErrNoRoom) {
		// A room that has ended still holds the name. Any change tells its owner
		// that the name is wanted, and fails once the room is deleted.
		_, _ = c.Command(c.Context(), &clusterpb.Command{Room: c.room})
		return c.create(&m)
	}
	return created, err
}

func (c *call) create(m *adminpb.CreateRoom) (*adminpb.Room, error) {
	locate := &clusterpb.Locate{Room: c.room, Create: true, ExpectedSize: m.GetExpectedSize()}
	if _, err := c.ask(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: locate}}); err != nil {
		return nil, err
	}
	r, err := c.describe()
	if err != nil || m.GetMetadata() == "" {
		return r, err
	}
	metadata := &signalpb.Metadata{Value: m.GetMetadata()}
	if _, err := c.change(&signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: metadata}}); err != nil {
		return nil, err
	}
	return c.describe()
}

func (c *call) showRoom() (proto.Message, error) { return c.describe() }

func (c *call) describe() (*adminpb.Room, error) {
	log, err := c.read(&clusterpb.Read{Room: c.room, WithSnapshot: true})
	if err != nil {
		return nil, err
	}
	state, err := room.Load(log)
	if err != nil {
		return nil, err
	}
	if state.Ended() {
		return nil, ErrNoRoom
	}
	roster := state.Roster()
	return &adminpb.Room{
		Name: c.room, Epoch: log.GetClaim().GetEpoch(), Worker: log.GetClaim().GetOwner().GetName(),
		Position: roster.GetPosition(), Participants: uint32(len(roster.GetParticipants())), Roster: roster,
	}, nil
}

func (c *call) readLog() (proto.Message, error) {
	from, err := strconv.ParseUint(cmp.Or(c.URL.Query().Get("from"), "0"), 10, 64)
	if err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "from must be a log position")
	}
	log, err := c.read(&clusterpb.Read{Room: c.room, From: from})
	if err != nil {
		return nil, err
	}
	entries := make([]*adminpb.LogEntry, len(log.GetRecords()))
	for i, epoch := range room.Epochs(log) {
		if entries[i], err = logEntry(log.GetFirst()+uint64(i), epoch, log.GetRecords()[i]); err != nil {
			return nil, err
		}
	}
	return &adminpb.Log{Entries: entries}, nil
}

// logEntry copies only what is known to hold no secret.
func logEntry(position, epoch uint64, record *logpb.Record) (*adminpb.LogEntry, error) {
	if claim := record.GetClaim(); claim != nil {
		return &adminpb.LogEntry{Position: position, Epoch: epoch, Kind: &adminpb.LogEntry_Claim{Claim: &adminpb.Claim{
			Cause: Word(claim.GetCause()), Worker: claim.GetOwner().GetName(), Previous: claim.GetPrevious().GetName(),
			Time: timestamppb.New(time.UnixMicro(claim.GetTimeUs())),
		}}}, nil
	}
	event, err := room.EventOf(position, record)
	if err != nil {
		return nil, err
	}
	if event != nil {
		return &adminpb.LogEntry{Position: position, Epoch: epoch, Kind: &adminpb.LogEntry_Event{Event: event}}, nil
	}
	var entry logpb.Entry
	if err := proto.Unmarshal(record.GetEntry(), &entry); err != nil {
		return nil, err
	}
	kind, _ := Which(&entry, "detail")
	return &adminpb.LogEntry{Position: position, Epoch: epoch, Kind: &adminpb.LogEntry_Bookkeeping{Bookkeeping: kind}}, nil
}

// Which returns the name and value of the field that is set in one of m's oneofs.
func Which(m proto.Message, oneof protoreflect.Name) (string, protoreflect.Value) {
	message := m.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName(oneof))
	if field == nil {
		return "unknown", protoreflect.Value{}
	}
	return string(field.Name()), message.Get(field)
}

func (c *call) read(m *clusterpb.Read) (*logpb.Log, error) {
	reply, err := c.ask(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: m}})
	return reply.GetLog(), err
}

// ask calls the room's shard.
func (c *call) ask(m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	reply, err := c.Store.Call(c.Context(), c.Store.For(c.room), m)
	switch {
	case err != nil:
		return nil, err
	case reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_FOUND:
		return nil, ErrNoRoom
	case reply.GetFailure() == clusterpb.Reply_FAILURE_FULL:
		return nil, refusal(signalpb.Error_CODE_FULL, "no worker has room for another meeting")
	}
	return reply, nil
}
