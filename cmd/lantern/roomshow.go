package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type roomsShowCommand struct {
	roomArgument `embed:""`
}

func (c *roomsShowCommand) Run(ctx context.Context, parent *roomsCommand) error {
	return parent.describe(ctx, http.MethodGet, admin.PathWith(url.Values{"include": {"connections"}}, "rooms", c.Room), nil)
}

// describe makes a call that returns a room, and prints that.
func (c *roomsCommand) describe(ctx context.Context, method, path string, in proto.Message) error {
	var r adminpb.Room
	if err := c.call(ctx, method, path, in, &r); err != nil {
		return err
	}
	return c.show(&r, func(row func(...any)) {
		row("Room", r.GetName())
		if r.GetIdle() {
			row("Meeting", "none is running")
			showSaved(row, r.GetSaved())
			return
		}
		row("Worker", r.GetWorker())
		row("Epoch", r.GetEpoch())
		row("Position", r.GetPosition())
		row("Metadata", r.GetRoster().GetMetadata())
		if policy := r.GetRoster().GetPolicy(); policy != nil {
			row("Policy", policyWords(policy))
		}
		showSaved(row, r.GetSaved())
		for _, guest := range r.GetGuests() {
			row("Guest", guest.GetIdentity(), enum.Word(guest.GetState()))
		}
		for _, identity := range r.GetRemoved() {
			row("Removed", identity)
		}
		row()
		row("PARTICIPANT", "IDENTITY", "NAME", "GRANTS", "ATTRIBUTES")
		identities := map[uint32]string{}
		for _, p := range slices.Concat(r.GetRoster().GetParticipants(), r.GetHidden()) {
			identities[p.GetId()] = p.GetIdentity()
			attributes, _ := json.Marshal(p.GetAttributes())
			row(p.GetId(), p.GetIdentity(), p.GetName(), grantWords(p.GetGrants()), when(len(p.GetAttributes()) > 0, string(attributes)))
		}
		showConnections(row, r.GetConnections(), identities)
		row()
		row("TRACK", "PUBLISHER", "SOURCE", "CODEC", "LAYERS", "MUTED")
		for _, t := range r.GetRoster().GetTracks() {
			row(t.GetId(), identities[t.GetParticipant()], enum.Word(t.GetSource()), enum.Word(t.GetCodec()), len(t.GetLayers()), t.GetMuted())
		}
	})
}

// grantWords lists grants as 'lantern token --grant' takes them.
func grantWords(g *signalpb.Grants) string {
	var words []string
	m := g.ProtoReflect()
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		if field := fields.Get(i); m.Has(field) && field.Kind() == protoreflect.BoolKind {
			words = append(words, when(!m.Get(field).Bool(), "no-")+string(field.Name()))
		}
	}
	return strings.Join(words, ",")
}

func showConnections(row func(...any), connections []*signalpb.Connection, identities map[uint32]string) {
	if len(connections) == 0 {
		return
	}
	flow := func(bitrate uint32, loss float32) string {
		return fmt.Sprintf("%d kbit/s, %.1f%% lost", bitrate/1000, 100*loss)
	}
	row()
	row("CONNECTION", "QUALITY", "ADDRESS", "ROUND TRIP", "UP", "DOWN", "PAUSED TILES")
	for _, c := range connections {
		row(identities[c.GetParticipant()], c.GetQuality()+when(!c.GetSignalling(), ", no signalling"), strings.TrimSpace(c.GetAddress()+" "+c.GetPath()),
			cmp.Or(when(c.GetRoundTripMs() > 0, fmt.Sprint(c.GetRoundTripMs(), " ms")), "unknown"), flow(c.GetUplinkBitrate(), c.GetUplinkLoss()), flow(c.GetDownlinkBitrate(), c.GetDownlinkLoss()), len(c.GetPaused()))
	}
}
