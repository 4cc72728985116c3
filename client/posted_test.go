package client

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// moveTile gives the tile a new SSRC, as a route in the media does. It returns the SSRCs of all slots.
func (r *rig) moveTile() []uint32 {
	route := routeOf(1)
	route.Ssrcs[audioSlots] += 2
	r.step(func(now time.Duration) { r.transport.follow(1, route, true, now) })
	return route.Ssrcs
}

func TestALateRouteTakesNoSSRCOutOfTheNextResume(t *testing.T) {
	inCall(t, func(r *rig) {
		newest := r.moveTile()
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: routeOf(1)}})
		r.closeWith(signalpb.Error_CODE_RESUME, 0)
		time.Sleep(time.Second)
		if named := r.conn().take()[0].GetResume().GetSsrcs(); !slices.Equal(named, newest) {
			t.Errorf("the resume names %v, want %v", named, newest)
		}
	})
}

// A gateway resumes a session with the SSRCs that it has seen, and it sees no route that comes in the media.
func TestASuccessorThatNamesALeftSSRCIsToldOfTheNewest(t *testing.T) {
	inCall(t, func(r *rig) {
		newest := r.moveTile()
		r.attach(2, false)
		told := slices.ContainsFunc(r.conn().take(), func(m *signalpb.ClientMessage) bool { return slices.Equal(m.GetConfirm().GetSsrcs(), newest) })
		if !told {
			t.Errorf("no Confirm names %v", newest)
		}
	})
}

// Bug 4130.
func TestAPublisherWithNoGatewayFollowsTheWishesInAPostedRoute(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{
			Source: signalpb.Source_SOURCE_CAMERA, Layers: []Layer{{Width: 320, Height: 180}, {Width: 640, Height: 360}},
			OnCodec: func(codec signalpb.Codec) { r.note("%v", codec) }, OnDemand: func(layers uint32) { r.note("layers %b", layers) },
		})
		post := func(layers uint32, codecs ...signalpb.Codec) {
			route := routeOf(1)
			route.Playable, route.Demands = &signalpb.Playable{Codecs: codecs}, []*signalpb.Demand{{Track: track.ID(), Layers: layers}}
			posted := must(proto.Marshal(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}}))
			r.step(func(now time.Duration) { r.transport.followPosted(posted, now) })
		}
		r.closeWith(signalpb.Error_CODE_RESUME, time.Minute)
		post(1, signalpb.Codec_CODEC_VP9)
		post(1, signalpb.Codec_CODEC_VP9)
		r.wantGiven("event 11", "CODEC_VP9", "layers 1")
		post(3)
		r.wantGiven("CODEC_VP8", "layers 11")
	})
}
