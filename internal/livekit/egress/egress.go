// Package egress serves LiveKit's Egress service. An egress is a recording, so each call becomes some of the admin API's.
package egress

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Service has the calls.
var Service = twirp.Service{
	"StartRoomCompositeEgress": granted(startComposite),
	"StartTrackEgress":         granted(startTrack),
	"UpdateLayout":             granted(updateLayout),
	"StopEgress":               granted(stop),
	"ListEgress":               granted(list),
}

func granted[Body any](handle func(*twirp.Call, *Body) (proto.Message, error)) twirp.Method {
	return twirp.Taking(func(c *twirp.Call, body *Body) (proto.Message, error) {
		if err := twirp.Needs(c.Claims.Video.RoomRecord, "roomRecord"); err != nil {
			return nil, err
		}
		return handle(c, body)
	})
}

func startComposite(c *twirp.Call, request *livekitpb.CompositeEgress) (proto.Message, error) {
	wish, err := compositeWish(request)
	if err != nil {
		return nil, err
	}
	m, _, err := read(c, request.RoomName)
	if err != nil {
		return nil, err
	}
	wish.Name, wish.Label = fileName(wish.Name, "{room_name}", m.Name, "{room_id}", m.SID()), m.EgressLabel("")
	return start(c, m, wish)
}

func startTrack(c *twirp.Call, request *livekitpb.TrackEgress) (proto.Message, error) {
	if err := checkTrackRequest(request); err != nil {
		return nil, err
	}
	m, roster, err := read(c, request.RoomName)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(roster.Tracks, func(t *signalpb.Track) bool { return m.TrackSID(t) == request.TrackId })
	if i < 0 {
		return nil, twirp.Refuse("not_found", "the room has no track %.100q", request.TrackId)
	}
	track := roster.Tracks[i]
	name := fileName(request.File.GetFilepath(), slices.Concat([]string{"{room_name}", m.Name, "{room_id}", m.SID(), "{track_id}", request.TrackId}, trackWords(roster, track))...)
	return start(c, m, &adminpb.StartRecording{Format: recording.Tracks, Track: track.Id, Name: name, Label: m.EgressLabel(request.TrackId)})
}

func read(c *twirp.Call, name string) (model.Meeting, *signalpb.Roster, error) {
	r, err := c.ReadMeeting(name)
	return model.Meeting{Name: name, MeetingID: r.GetRoster().GetLife()}, r.GetRoster(), err
}

// start cannot reach a later meeting, in which a track's id would mean another.
func start(c *twirp.Call, m model.Meeting, wish *adminpb.StartRecording) (proto.Message, error) {
	path, r := admin.PathWith(url.Values{"life": {strconv.FormatUint(m.MeetingID, 10)}}, "rooms", m.Name, "recordings"), new(adminpb.Recording)
	if err := c.Ask(http.MethodPost, path, wish, r); err != nil {
		return nil, err
	}
	return model.Egress(m.Name, r), nil
}

func updateLayout(c *twirp.Call, request *livekitpb.AboutEgress) (proto.Message, error) {
	layout, err := layoutOf(request.Layout)
	if err != nil {
		return nil, err
	}
	return change(c, request.EgressId, http.MethodPut, "layout", &adminpb.SetLayout{Layout: layout})
}

func stop(c *twirp.Call, request *livekitpb.AboutEgress) (proto.Message, error) {
	return change(c, request.EgressId, http.MethodPost, "stop", nil)
}

func change(c *twirp.Call, egress, method, route string, body proto.Message) (proto.Message, error) {
	room, id, err := parse(egress)
	r := new(adminpb.Recording)
	if err == nil {
		err = c.Ask(method, admin.Path("rooms", room, "recordings", id, route), body, r)
	}
	if err != nil {
		return nil, err
	}
	return model.Egress(room, r), nil
}

func parse(egress string) (room, id string, err error) {
	room, id, ok := model.ParseEgressID(egress)
	if !ok {
		return "", "", twirp.Refuse("not_found", "there is no egress %.100q", egress)
	}
	return room, id, twirp.CheckName(room)
}

func list(c *twirp.Call, filter *livekitpb.EgressFilter) (proto.Message, error) {
	rooms, err := roomsOf(c, filter)
	if err != nil {
		return nil, err
	}
	found := make([][]*livekitpb.EgressInfo, len(rooms))
	err = twirp.ForEach(rooms, func(i int, room string) error {
		var all adminpb.Recordings
		err := c.Ask(http.MethodGet, admin.RecordingsPath(room), nil, &all)
		for _, r := range all.Recordings {
			info := model.Egress(room, r)
			if cmp.Or(filter.EgressId, info.EgressId) == info.EgressId && (!filter.Active || !recording.Over(r.State)) {
				found[i] = append(found[i], info)
			}
		}
		return err
	})
	return &livekitpb.EgressList{Items: slices.Concat(found...)}, err
}

// roomsOf returns the room that a filter names, or else all that have a meeting.
func roomsOf(c *twirp.Call, filter *livekitpb.EgressFilter) ([]string, error) {
	switch {
	case filter.RoomName != "":
		return []string{filter.RoomName}, twirp.CheckName(filter.RoomName)
	case filter.EgressId != "":
		room, _, err := parse(filter.EgressId)
		return []string{room}, err
	}
	return c.RoomNames()
}
