// Package hooks writes a room's webhooks as LiveKit's server libraries expect them. Package webhook delivers them.
package hooks

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

const tokenLifetime = 5 * time.Minute

// Format is a webhook.Format.
type Format struct {
	// Key returns the API key and secret to sign with now.
	Key func() (token.Key, error)
}

// Sign implements webhook.Format.
func (f Format) Sign(header http.Header, body []byte) error {
	key, err := f.Key()
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	signed, err := access.Sign(key, access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(tokenLifetime))},
		SHA256:           base64.StdEncoding.EncodeToString(digest[:]),
	})
	header.Set("Authorization", signed)
	header.Set("Content-Type", "application/webhook+json")
	return err
}

// Bodies implements webhook.Format.
func (Format) Bodies(room string, event webhook.Event) (bodies [][]byte, err error) {
	for i, hook := range translate(room, event) {
		hook.Id, hook.CreatedAt = fmt.Sprintf("EV_%.8x-%s-%05d", sha256.Sum256([]byte(room)), event.Id, i), event.Time.GetSeconds()
		body, err := protojson.Marshal(hook)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

// translate spells out what one of our events implies: that a leave ends tracks, and a meeting's end makes everybody leave.
func translate(name string, event webhook.Event) (hooks []*livekitpb.Hook) {
	roster := event.Scene.GetRoster()
	m := model.Meeting{Name: name, MeetingID: roster.GetLife()}
	room := m.Scene(event.Scene)
	if event.Event.GetGranted() != nil { // An app that uses only what LiveKit has gets only its events.
		return nil
	}
	if model.IsEgress(event.Recording) {
		return []*livekitpb.Hook{egressHook(name, event.Notice)}
	}
	if roster == nil {
		// LiveKit has no such event, or a worker with another format logged it. Its apps pass over a name that they do not know.
		return []*livekitpb.Hook{{Event: "lantern_" + strings.ReplaceAll(event.Type, ".", "_"), Room: &livekitpb.Room{Name: name}, Lantern: event.Notice}}
	}
	for _, p := range roster.Participants {
		if model.IsMachinery(p.Identity) {
			continue
		}
		who := m.Participant(p, roster.Tracks)
		for _, track := range who.Tracks {
			kind := map[bool]string{true: "track_published", false: "track_unpublished"}[event.Event.GetPublished() != nil]
			hooks = append(hooks, &livekitpb.Hook{Event: kind, Room: room, Participant: &livekitpb.ParticipantInfo{Sid: who.Sid, Identity: who.Identity}, Track: track})
		}
		switch left := event.Event.GetLeft(); {
		case event.Event.GetJoined() != nil:
			hooks = append(hooks, &livekitpb.Hook{Event: "participant_joined", Room: room, Participant: who})
		case left != nil, event.Event.GetEnded() != nil:
			who.State, who.DisconnectReason = livekitpb.ParticipantInfo_DISCONNECTED, livekitpb.DisconnectReason_ROOM_DELETED
			if left != nil {
				who.DisconnectReason = model.Reason(left.Reason)
			}
			hooks = append(hooks, &livekitpb.Hook{Event: "participant_left", Room: room, Participant: who, Lantern: summaryOf(p.Id, event.Notice)})
		}
	}
	switch {
	case event.Event.GetMoved() != nil:
		hooks = append(hooks, &livekitpb.Hook{Event: "room_started", Room: room})
	case event.Event.GetEnded() != nil:
		hooks = append(hooks, &livekitpb.Hook{Event: "room_finished", Room: room})
	}
	return hooks
}

func egressHook(room string, notice *adminpb.Notice) *livekitpb.Hook {
	hook := &livekitpb.Hook{Event: "egress_updated", EgressInfo: model.Egress(room, notice.Recording), Lantern: notice}
	hook.EgressInfo.UpdatedAt = notice.Time.AsTime().UnixNano()
	switch notice.Type {
	case "recording.starting":
		hook.Event = "egress_started"
	case "recording.finished", "recording.failed":
		hook.Event = "egress_ended"
	}
	return hook
}

// summaryOf returns a notice with only the summary of somebody whose session an event has ended, or nil if that has none.
func summaryOf(participant uint32, notice *adminpb.Notice) *adminpb.Notice {
	for _, summary := range append(slices.Clip(notice.GetStays().GetSummaries()), notice.GetSummary()) {
		if summary.GetParticipant() == participant {
			return &adminpb.Notice{Summary: summary}
		}
	}
	return nil
}
