package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type roomsCommand struct {
	adminFlags `embed:""`
	Repeat     string `nonempty:"" placeholder:"CALL" help:"Repeat a change that was left undecided, as its error named it. It then acts at most once, and on no later meeting."`

	List       roomsListCommand       `cmd:"" default:"1" help:"List the rooms in which a meeting is running. This is the default."`
	Saved      roomsSavedCommand      `cmd:"" help:"List the rooms whose settings outlast their meetings."`
	Show       roomsShowCommand       `cmd:"" help:"Show a room's participants, their connections and their tracks."`
	Summary    roomsSummaryCommand    `cmd:"" help:"Show how a participant's call has gone so far, and why it froze."`
	Log        roomsLogCommand        `cmd:"" help:"Print a room's recent history, with its epochs."`
	Create     roomsCreateCommand     `cmd:"" help:"Make a room ahead of its first join, and save its settings."`
	End        roomsEndCommand        `cmd:"" help:"End a room's meeting for everybody. Its saved settings stay."`
	Delete     roomsDeleteCommand     `cmd:"" help:"Delete a room's saved settings, and end any meeting in it."`
	Mute       roomsMuteCommand       `cmd:"" help:"Mute a track."`
	Remove     roomsRemoveCommand     `cmd:"" help:"Remove a participant, and keep its present tokens out."`
	Move       roomsMoveCommand       `cmd:"" help:"Move people to another room, as for a breakout."`
	Readmit    roomsReadmitCommand    `cmd:"" help:"Let a removed participant's tokens in again."`
	Grants     roomsGrantsCommand     `cmd:"" help:"Change some of a participant's grants."`
	Policy     roomsPolicyCommand     `cmd:"" help:"Lock a room, cap it, give it a waiting room, or set how long it may stand empty."`
	Admit      roomsAdmitCommand      `cmd:"" help:"Let a guest in from the waiting room."`
	Deny       roomsDenyCommand       `cmd:"" help:"Turn a guest away, and keep its present tokens out."`
	Metadata   roomsMetadataCommand   `cmd:"" help:"Set a room's metadata."`
	Attributes roomsAttributesCommand `cmd:"" help:"Set some of a participant's attributes."`
	Send       roomsSendCommand       `cmd:"" help:"Send an app message."`
}

type roomArgument struct {
	Room string `arg:"" help:"The room's name."`
}

// path starts with the room's own route.
func (a roomArgument) path(segments ...string) string {
	return admin.Path(append([]string{"rooms", a.Room}, segments...)...)
}

// change makes a logged change and prints its event.
func (c *roomsCommand) change(ctx context.Context, method, path string, in proto.Message) error {
	var event signalpb.Event
	if err := c.call(ctx, method, path, in, &event); err != nil {
		return err
	}
	return c.show(&event, func(row func(...any)) {
		kind, detail := describeEvent(&event)
		row(fmt.Sprint("position ", event.GetPosition()), kind, detail)
	})
}

func describeEvent(event *signalpb.Event) (kind, detail string) {
	kind, value := admin.Which(event, "kind")
	var line bytes.Buffer
	if m, ok := value.Interface().(protoreflect.Message); ok {
		text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m.Interface())
		_ = json.Compact(&line, text)
	}
	return kind, line.String()
}

type roomsListCommand struct{}

func (roomsListCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var list adminpb.Rooms
	if err := parent.call(ctx, http.MethodGet, admin.Path("rooms"), nil, &list); err != nil {
		return err
	}
	return parent.show(&list, func(row func(...any)) {
		row("ROOM", "PARTICIPANTS", "WORKER", "EPOCH", "POSITION")
		for _, r := range list.GetRooms() {
			row(r.GetName(), r.GetParticipants(), r.GetWorker()+when(r.GetQuarantined(), " (quarantined)"), r.GetEpoch(), r.GetPosition())
		}
	})
}

type roomsLogCommand struct {
	roomArgument `embed:""`
	From         uint64 `placeholder:"POSITION" help:"Start here, if the log still reaches back that far."`
}

func (c *roomsLogCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var log adminpb.Log
	path := admin.PathWith(url.Values{"from": {fmt.Sprint(c.From)}}, "rooms", c.Room, "log")
	if err := parent.call(ctx, http.MethodGet, path, nil, &log); err != nil {
		return err
	}
	return parent.show(&log, func(row func(...any)) {
		row("POSITION", "EPOCH", "ACTOR", "KIND", "DETAIL")
		for _, entry := range log.GetEntries() {
			kind, detail := entry.GetBookkeeping(), ""
			if event := entry.GetEvent(); event != nil {
				kind, detail = describeEvent(event)
			} else if claim := entry.GetClaim(); claim != nil {
				kind, detail = "claim", fmt.Sprintf("to %s at %s (%s%s)", claim.GetWorker(), claim.GetTime().AsTime().Format(time.RFC3339Nano),
					when(claim.GetPrevious() != "", claim.GetPrevious()+" "), claim.GetCause())
			}
			actor := entry.GetEvent().GetActor()
			row(entry.GetPosition(), entry.GetEpoch(), when(actor != 0, fmt.Sprint(actor)), kind, detail)
		}
	})
}

type roomsCreateCommand struct {
	roomArgument `embed:""`
	ExpectedSize *uint32  `placeholder:"N" help:"How many people the room should get."`
	Metadata     *string  `placeholder:"TEXT" help:"Text that every participant sees."`
	Policy       []string `placeholder:"KEY=VALUE" help:"As for 'lantern rooms policy', such as locked=true,empty_timeout=600."`
	Temporary    bool     `help:"Use these settings for one meeting only, and do not save them."`
}

func (c *roomsCreateCommand) Run(ctx context.Context, parent *roomsCommand) error {
	body := &structpb.Struct{Fields: map[string]*structpb.Value{"name": structpb.NewStringValue(c.Room)}}
	if c.Metadata != nil {
		body.Fields["metadata"] = structpb.NewStringValue(*c.Metadata)
	}
	if c.ExpectedSize != nil {
		body.Fields["expected_size"] = structpb.NewNumberValue(float64(*c.ExpectedSize))
	}
	if c.Temporary {
		body.Fields["temporary"] = structpb.NewBoolValue(true)
	}
	if len(c.Policy) > 0 {
		policy, err := object(c.Policy, literal)
		if err != nil {
			return err
		}
		body.Fields["policy"] = structpb.NewStructValue(policy)
	}
	return parent.describe(ctx, http.MethodPost, admin.Path("rooms"), body)
}

type roomsEndCommand struct {
	roomArgument `embed:""`
}

func (c *roomsEndCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodPost, c.path("end"), nil)
}

type roomsMuteCommand struct {
	roomArgument `embed:""`
	Track        uint64 `arg:"" help:"The track's id, from 'lantern rooms show'."`
}

func (c *roomsMuteCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodPost, c.path("tracks", strconv.FormatUint(c.Track, 10), "mute"), nil)
}

type roomsRemoveCommand struct {
	roomArgument `embed:""`
	Identity     string `arg:"" help:"The participant's identity."`
}

func (c *roomsRemoveCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodDelete, c.path("participants", c.Identity), nil)
}

type roomsReadmitCommand struct{ roomsRemoveCommand }

func (c *roomsReadmitCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodDelete, c.path("removals", c.Identity), nil)
}

type roomsAdmitCommand struct{ roomsRemoveCommand }

func (c *roomsAdmitCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodPost, c.path("guests", c.Identity, "admit"), nil)
}

type roomsDenyCommand struct{ roomsRemoveCommand }

func (c *roomsDenyCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodPost, c.path("guests", c.Identity, "deny"), nil)
}

type roomsGrantsCommand struct {
	roomsRemoveCommand `embed:""`
	Values             []string `arg:"" name:"grant=true|false" help:"From publish, subscribe, message, moderate, microphone, camera, screen and hidden."`
}

func (c *roomsGrantsCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.patch(ctx, c.path("participants", c.Identity, "grants"), c.Values, literal)
}

type roomsPolicyCommand struct {
	roomArgument `embed:""`
	Values       []string `arg:"" name:"key=value" help:"From locked, waiting_room and message_webhooks, which are true or false, max_participants, and empty_timeout and arrival_timeout in seconds."`
}

func (c *roomsPolicyCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.patch(ctx, c.path("policy"), c.Values, literal)
}

// patch sends KEY=VALUE arguments as a JSON object.
func (c *roomsCommand) patch(ctx context.Context, path string, pairs []string, valueOf func(string) *structpb.Value) error {
	patch, err := object(pairs, valueOf)
	if err != nil {
		return err
	}
	return c.change(ctx, http.MethodPatch, path, patch)
}

func object(pairs []string, valueOf func(string) *structpb.Value) (*structpb.Struct, error) {
	fields := map[string]*structpb.Value{}
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("%q is not KEY=VALUE", pair)
		}
		fields[key] = valueOf(value)
	}
	return &structpb.Struct{Fields: fields}, nil
}

// literal leaves a number as text, which the API takes too.
func literal(text string) *structpb.Value {
	if text == "true" || text == "false" {
		return structpb.NewBoolValue(text == "true")
	}
	return structpb.NewStringValue(text)
}

type roomsMetadataCommand struct {
	roomArgument `embed:""`
	Value        string `arg:"" help:"Text that every participant sees."`
}

func (c *roomsMetadataCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.change(ctx, http.MethodPut, c.path("metadata"), &signalpb.Metadata{Value: c.Value})
}

type roomsAttributesCommand struct {
	roomArgument `embed:""`
	Identity     string   `arg:"" help:"The participant's identity."`
	Values       []string `arg:"" name:"key=value" help:"An empty value deletes its key."`
}

func (c *roomsAttributesCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.patch(ctx, c.path("participants", c.Identity, "attributes"), c.Values, structpb.NewStringValue)
}

type roomsSendCommand struct {
	roomArgument `embed:""`
	Text         string `arg:"" help:"The message."`
	Topic        string `help:"Tells the app what kind of message this is."`
	To           string `nonempty:"" placeholder:"IDENTITY" help:"The one recipient, in place of the whole room."`
}

func (c *roomsSendCommand) Run(ctx context.Context, parent *roomsCommand) error {
	message := &adminpb.SendMessage{Topic: c.Topic, Payload: &adminpb.SendMessage_Text{Text: c.Text}}
	if c.To != "" {
		message.To = &c.To
	}
	return parent.change(ctx, http.MethodPost, c.path("messages"), message)
}
