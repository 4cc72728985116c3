package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The attributes of a participant that hold what only LiveKit has.
const (
	prefix = room.GatewayKeyPrefix
	// MetadataKey holds her metadata.
	MetadataKey = prefix + "metadata"
	// NameKey holds a name that replaces the token's.
	NameKey = prefix + "name"
	// CanUpdateKey is "true" if she may change her own name, metadata and attributes.
	CanUpdateKey = prefix + "can_update"
	// ClientKey holds a Client.
	ClientKey = prefix + "client"

	receiverPrefix = prefix + "receiver."
)

// Client is what is fixed when a LiveKit client joins.
type Client struct {
	JoinedMs     int64                          `json:"joined_ms"`
	Kind         livekitpb.ParticipantInfo_Kind `json:"kind,omitempty"`
	Protocol     int32                          `json:"protocol,omitempty"`
	Capabilities []int32                        `json:"capabilities,omitempty"`
}

func (c Client) String() string {
	text, _ := json.Marshal(c) // Numbers always encode.
	return string(text)
}

// ClientOf returns the zero Client for somebody on another protocol.
func ClientOf(p *signalpb.Participant) (client Client) {
	_ = json.Unmarshal([]byte(p.GetAttributes()[ClientKey]), &client)
	return client
}

// IsProgram reports whether LiveKit's server leaves a kind of participant out of a room's seats and counts.
func IsProgram(kind livekitpb.ParticipantInfo_Kind) bool {
	return kind == livekitpb.ParticipantInfo_AGENT || kind == livekitpb.ParticipantInfo_EGRESS
}

// isPerson decodes only a client that names a kind, since a large roster is counted at each join.
func isPerson(p *signalpb.Participant) bool {
	return !strings.Contains(p.GetAttributes()[ClientKey], `"kind"`) || !IsProgram(ClientOf(p).Kind)
}

// Attributes returns the change of attributes that sets a name, metadata and an app's own attributes.
// An empty name or metadata is left as it is.
func Attributes(name, metadata string, own map[string]string) (map[string]string, error) {
	values := map[string]string{}
	for key, value := range own {
		if strings.HasPrefix(key, prefix) {
			return nil, fmt.Errorf("an attribute's key may not begin with %q", prefix)
		}
		values[key] = value
	}
	if len(name) > room.MaxName { // It will be in the token that she comes back with.
		return nil, fmt.Errorf("the name has %d bytes, over the limit of %d", len(name), room.MaxName)
	}
	if name != "" {
		values[NameKey] = name
	}
	if metadata != "" {
		values[MetadataKey] = metadata
	}
	return values, nil
}

// ReceiverIdentity names the hidden participant that stands for the second peer connection of a client that has two.
func ReceiverIdentity(identity string) string {
	return fmt.Sprintf("%s%.12x", receiverPrefix, sha256.Sum256([]byte(identity)))
}

// IsReceiver reports whether an identity is a ReceiverIdentity. LiveKit's apps must not be told of those.
func IsReceiver(identity string) bool { return strings.HasPrefix(identity, receiverPrefix) }

// IsMachinery reports whether an identity is one that the cluster itself joins under, and so no participant to an app's server.
func IsMachinery(identity string) bool { return IsReceiver(identity) || recording.IsRecorder(identity) }

// Participant describes somebody who is in the room, with those of the tracks that are hers.
func (m Meeting) Participant(p *signalpb.Participant, tracks []*signalpb.Track) *livekitpb.ParticipantInfo {
	attributes := p.GetAttributes()
	client := ClientOf(p)
	info := &livekitpb.ParticipantInfo{
		Sid: m.ParticipantSID(p.GetId()), Identity: p.GetIdentity(), State: livekitpb.ParticipantInfo_ACTIVE,
		Name: cmp.Or(attributes[NameKey], p.GetName()), Metadata: attributes[MetadataKey],
		JoinedAt: client.JoinedMs / 1000, JoinedAtMs: client.JoinedMs, Kind: client.Kind, ClientProtocol: client.Protocol, Capabilities: client.Capabilities,
		Permission: Permission(p),
	}
	for key, value := range attributes {
		if strings.HasPrefix(key, prefix) {
			continue
		}
		if info.Attributes == nil {
			info.Attributes = map[string]string{}
		}
		info.Attributes[key] = value
	}
	m.AddTracks(info, p, tracks)
	return info
}

// AddTracks gives a participant's description those of some tracks that are hers.
func (m Meeting) AddTracks(info *livekitpb.ParticipantInfo, p *signalpb.Participant, tracks []*signalpb.Track) {
	for _, t := range tracks {
		if t.GetParticipant() == p.GetId() {
			info.Tracks, info.IsPublisher = append(info.Tracks, m.Track(t)), true
		}
	}
}

// Permission describes what a participant may do.
func Permission(p *signalpb.Participant) *livekitpb.ParticipantPermission {
	g := p.GetGrants()
	permission := &livekitpb.ParticipantPermission{
		CanSubscribe: g.GetSubscribe(), CanPublishData: room.MaySend(g), Hidden: g.GetHidden(), CanUpdateMetadata: p.GetAttributes()[CanUpdateKey] == "true",
	}
	for _, source := range sourcesInOrder {
		if room.MayPublish(g, source) {
			permission.CanPublish, permission.CanPublishSources = true, append(permission.CanPublishSources, sources[source])
		}
	}
	if len(permission.CanPublishSources) == len(sources) {
		permission.CanPublishSources = nil
	}
	return permission
}

// Grants returns the change that gives a participant a permission, but for hidden and [CanUpdateKey].
// A room has one grant for a screen and its sound, which follows that of the picture.
func Grants(participant uint32, p *livekitpb.ParticipantPermission) *signalpb.GrantsChange {
	allows := func(source livekitpb.TrackSource) *bool {
		return new(len(p.GetCanPublishSources()) == 0 || slices.Contains(p.GetCanPublishSources(), source))
	}
	return &signalpb.GrantsChange{
		Participant: participant, Publish: new(p.GetCanPublish() && !p.GetHidden()), Subscribe: new(p.GetCanSubscribe()), Message: new(p.GetCanPublishData()),
		Microphone: allows(livekitpb.TrackSource_MICROPHONE), Camera: allows(livekitpb.TrackSource_CAMERA), Screen: allows(livekitpb.TrackSource_SCREEN_SHARE),
	}
}

// Reason says why somebody has left.
func Reason(reason signalpb.Leave_Reason) livekitpb.DisconnectReason {
	return map[signalpb.Leave_Reason]livekitpb.DisconnectReason{
		signalpb.Leave_REASON_LEFT:      livekitpb.DisconnectReason_CLIENT_INITIATED,
		signalpb.Leave_REASON_REMOVED:   livekitpb.DisconnectReason_PARTICIPANT_REMOVED,
		signalpb.Leave_REASON_REPLACED:  livekitpb.DisconnectReason_DUPLICATE_IDENTITY,
		signalpb.Leave_REASON_MOVED:     livekitpb.DisconnectReason_MIGRATION,
		signalpb.Leave_REASON_TIMED_OUT: livekitpb.DisconnectReason_CONNECTION_TIMEOUT,
	}[reason]
}
