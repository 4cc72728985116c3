package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) listRooms() (*adminpb.Rooms, error) {
	shards, err := c.inspect(true)
	if err != nil {
		return nil, err
	}
	var rooms []*adminpb.Room
	for _, shard := range shards {
		for _, r := range shard.GetRooms() {
			if !c.maySee(r.GetRoom()) {
				continue
			}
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
func (c *call) createRoom() (*adminpb.Room, error) {
	var m adminpb.CreateRoom
	if err := c.decodeSettings(&m); err != nil {
		return nil, err
	}
	if err := c.enter(m.GetName()); err != nil {
		return nil, err
	}
	if err := names.CheckRoom(c.room); err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if len(m.GetMetadata()) > room.MaxMetadata {
		return nil, refusal(signalpb.Error_CODE_LIMIT, "the metadata may be %d bytes at most", room.MaxMetadata)
	}
	if refused := room.CheckPolicy(m.GetPolicy()); refused != nil {
		return nil, rejection(refused)
	}
	return c.create(&m)
}

// open has the owner start a meeting and set its policy and metadata, in one decision.
func (c *call) open(m *adminpb.CreateRoom) (*signalpb.Event, error) {
	dispatching, err := c.dispatching(m.GetDispatches()...)
	if err != nil {
		return nil, err
	}
	command := &clusterpb.Command{Create: true, ExpectedSize: m.ExpectedSize, Temporary: m.GetTemporary(), Dispatching: dispatching}
	if m.GetPolicy() != nil {
		command.Change, command.Metadata = &signalpb.Change{Kind: &signalpb.Change_Policy{Policy: m.GetPolicy()}}, m.Metadata
	} else if m.Metadata != nil {
		command.Change = &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: m.GetMetadata()}}}
	}
	return c.submit(command)
}

func (c *call) create(m *adminpb.CreateRoom) (*adminpb.Room, error) {
	event, err := c.open(m)
	if err != nil {
		return nil, err
	}
	created, err := c.rooms.describe(c.Context(), c.room)
	if errors.Is(err, ErrNoRoom) || err == nil && c.meetingID != 0 && c.meetingID != created.GetRoster().GetLife() {
		// The meeting has already ended, as is likely if this call repeats an old one.
		roster := &signalpb.Roster{Life: c.meetingID, Position: event.GetPosition(), Metadata: m.GetMetadata(), Policy: m.GetPolicy()}
		return &adminpb.Room{Name: c.room, Position: event.GetPosition(), Roster: roster}, nil
	} else if err == nil {
		err = c.encodeInTurn(created)
	}
	if err != nil {
		return nil, pending("the room was made, and could not then be read", err)
	}
	return created, nil
}

func (c *call) showRoom() (*adminpb.Room, error) {
	include := c.query.Get("include")
	if include != "" && include != "connections" {
		return nil, refusal(signalpb.Error_CODE_INVALID, "include may only be connections")
	}
	r, err := c.rooms.describe(c.Context(), c.room)
	if errors.Is(err, ErrNoRoom) {
		return c.showIdle(r)
	} else if err != nil {
		return nil, err
	}
	if include == "" {
		return r, c.encodeInTurn(r)
	}
	connections, _, _ := c.inspections.Do(c.room, func() (any, error) {
		return c.connections(context.WithoutCancel(c.Context()), "").GetConnections(), nil
	})
	whole := new(adminpb.Room)
	r.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		whole.ProtoReflect().Set(field, value) // A clone would copy everybody.
		return true
	})
	whole.Connections, _ = connections.([]*signalpb.Connection)
	return whole, c.encodeInTurn(whole)
}

func (c *call) showPerson() (*adminpb.Person, error) {
	person, err := c.lookUp(c.PathValue("identity"))
	if err != nil {
		return nil, err
	}
	measured := c.connections(c.Context(), c.PathValue("identity"))
	for _, connection := range measured.GetConnections() {
		if connection.GetParticipant() == person.GetParticipant().GetId() {
			person.Connection, person.Summary = connection, measured.GetSummary()
		}
	}
	return person, nil
}

func (c *call) lookUp(identity string) (*adminpb.Person, error) {
	r, err := c.rooms.describe(c.Context(), c.room)
	if err != nil {
		return nil, err
	}
	people := slices.Concat(r.GetRoster().GetParticipants(), r.GetHidden())
	i := slices.IndexFunc(people, func(p *signalpb.Participant) bool { return p.GetIdentity() == identity })
	if i < 0 {
		return nil, refusal(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %q", identity)
	}
	person := &adminpb.Person{Participant: people[i]}
	for _, track := range r.GetRoster().GetTracks() {
		if track.GetParticipant() == people[i].GetId() {
			person.Tracks = append(person.Tracks, track)
		}
	}
	return person, nil
}

func (c *call) readLog() (*adminpb.Log, error) {
	from, err := strconv.ParseUint(cmp.Or(c.query.Get("from"), "0"), 10, 64)
	if err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "from must be a log position")
	}
	// The store may keep the log of a meeting that is over.
	if _, err := c.rooms.describe(c.Context(), c.room); errors.Is(err, ErrNoRoom) {
		return nil, err
	}
	log, err := c.read(c.Context(), &clusterpb.Read{Room: c.room, From: from})
	if err != nil {
		return nil, err
	}
	log = room.Public(log)
	entries := make([]*adminpb.LogEntry, len(log.GetRecords()))
	recounts := room.Recounts{}
	for i, epoch := range slices.Backward(epochs.Epochs(log)) {
		if entries[i], err = logEntry(log.GetFirst()+uint64(i), epoch, log.GetRecords()[i], recounts); err != nil {
			return nil, err
		}
	}
	answer := &adminpb.Log{Entries: entries}
	return answer, c.encodeInTurn(answer)
}

// logEntry copies only what is known to hold no secret. It takes a log's records from the last to the first.
func logEntry(position, epoch uint64, record *logpb.Record, recounts room.Recounts) (*adminpb.LogEntry, error) {
	if claim := record.GetClaim(); claim != nil {
		return &adminpb.LogEntry{Position: position, Epoch: epoch, Kind: &adminpb.LogEntry_Claim{Claim: &adminpb.Claim{
			Cause: enum.Word(claim.GetCause()), Worker: claim.GetOwner().GetName(), Previous: claim.GetPrevious().GetName(),
			Time: timestamppb.New(time.UnixMicro(claim.GetTimeUs())),
		}}}, nil
	}
	entry, err := room.EntryOf(position, record)
	if err != nil {
		return nil, err
	}
	recounts.Note(entry)
	if event := entry.GetEvent(); event != nil {
		shown := &adminpb.LogEntry{Position: position, Epoch: epoch, Kind: &adminpb.LogEntry_Event{Event: event}}
		if all := recounts.Apply(entry).GetSummaries(); len(all) > 0 && event.GetLeft() != nil {
			shown.Summary = all[0]
		}
		return shown, nil
	}
	kind, _ := Which(entry, "detail")
	if entry.GetSaving() != nil && entry.GetSaving().GetSaved() == nil {
		kind = "deleted"
	}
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

func (cfg Config) read(ctx context.Context, m *clusterpb.Read) (*logpb.Log, error) {
	reply, err := cfg.askRoom(ctx, m)
	if reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_FOUND {
		return nil, ErrNoRoom
	}
	return reply.GetLog(), err
}

func (cfg Config) clock(name string) time.Duration { return cfg.Store.Time(cfg.Store.For(name)) }

func (cfg Config) askShard(ctx context.Context, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	return unlessBusy(cfg.Store.Call(ctx, shard, m))
}

// askRoom asks whichever shard answers for a room.
func (cfg Config) askRoom(ctx context.Context, m *clusterpb.Read) (*clusterpb.Reply, error) {
	reply, _, err := cfg.Store.Ask(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: m}})
	return unlessBusy(reply, err)
}

func unlessBusy(reply *clusterpb.Reply, err error) (*clusterpb.Reply, error) {
	if reply.GetFailure() == clusterpb.Reply_FAILURE_BUSY {
		return nil, busy("the store has too many large reads waiting", time.Second)
	}
	return reply, err
}
