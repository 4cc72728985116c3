//go:build faults

package livekit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const microphone, camera = signalpb.Source_SOURCE_MICROPHONE, signalpb.Source_SOURCE_CAMERA

// The numbers by which clients report why they were disconnected.
const replaced, removed, roomEnded = "disconnected 2", "disconnected 4", "disconnected 5"

var small = cluster.Config{Gateways: 1, Workers: 1, Relays: 1}

func each(t *testing.T, kinds []sdk, test func(*testing.T, sdk)) {
	t.Parallel()
	for _, kind := range kinds {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func TestAMeeting(t *testing.T) {
	each(t, slices.Concat(defaults, others), func(t *testing.T, kind sdk) {
		s, began := newStudio(t, small), time.Now()
		host, bob, ada := s.host, s.invite(golang, "bob"), s.invite(kind, "ada")
		ada.receives("bob")
		bob.receives("ada")
		ada.sees(began, 1, "speaking host")
		if kind.name != "go" && kind.name != "node" {
			host.sees(began, 1, "layers ada 2")
		}

		s.exchanges(ada)
		host.sees(ada.do("toss", "here"), 1, "data ada cursor here")
		s.check(host.SendLossy(0, "cursor", []byte("there")))
		ada.sees(began, 1, "data host cursor there")
		ada.sees(ada.do("greet", "bob"), 1, "answer hello ada")
		bob.sees(bob.do("greet", "ada"), 1, "answer hello bob")
		if leaked := host.all("data ada livekit.packet"); leaked != nil {
			t.Errorf("the host has read a call between two others: %v", leaked)
		}
		bob.sees(ada.do("chat", 100_000), 1, "chat ada 100000")
		ada.sees(bob.do("chat", 100_000), 1, "chat bob 100000")

		host.sees(ada.do("attribute", "glad"), 1, "attribute ada glad")
		bob.sees(ada.do("metadata", "changed"), 1, "metadata ada changed")
		host.does(host.SetAttributes(map[string]string{"mood": "calm"}))
		ada.sees(began, 1, "attribute host calm")
		host.does(host.SetMetadata("agenda"))
		ada.sees(began, 1, "room-metadata agenda")

		// The second round reuses sections that have rested.
		for range 2 {
			bob.sees(ada.do("camera", "off"), 1, "unsubscribed ada video")
			ada.sees(bob.do("camera", "off"), 1, "unsubscribed bob video")
			bob.sees(ada.do("camera", "on"), settled, "picture ada")
			ada.sees(bob.do("camera", "on"), settled, "picture bob")
		}
		ada.do("watch", "off")
		ada.loses("picture host")
		ada.sees(ada.do("watch", "on"), settled, "picture host")

		ada.sees(ada.do("resume"), 1, "reconnected")
		s.flows(ada)
		s.exchanges(ada)
		if left := host.all("left"); left != nil {
			t.Errorf("a resume has cost a participant her stay: %v", left)
		}

		who, track := host.find("ada", microphone)
		host.does(host.Mute(track))
		ada.sees(began, 1, "muted ada audio")
		bob.sees(began, 1, "muted ada audio")
		if kind.name != "node" { // It has no call for that.
			host.sees(ada.do("microphone", "on"), 1, "muted ada false")
			host.sees(ada.do("microphone", "off"), 1, "muted ada true")
		} else {
			bob.sees(ada.do("camera", "off"), 1, "unsubscribed ada video")
			bob.sees(ada.do("camera", "simulcast"), settled, "picture ada")
			host.sees(began, 1, "layers ada 2")
		}
		ada.sees(bob.do("leave"), 1, "left bob")
		host.sees(began, 1, "left bob left")
		host.does(host.Remove(who.Id))
		ada.sees(began, 1, removed)
	})
}

// loses waits until some lines have stopped.
func (p *person) loses(words string) {
	p.Helper()
	p.await(p.identity+" to lose "+words, func() bool { return p.since(time.Now().Add(-time.Second/2), words) == nil })
}

func TestAViewerChoosesWhatSheIsSent(t *testing.T) {
	t.Parallel()
	s := newStudio(t, small)
	ada, bob := s.invite(chromium, "ada"), s.invite(chromium, "bob")
	ada.sees(time.Time{}, 1, "width bob 480")
	ada.sees(ada.do("width", 100), 1, "width bob 320")
	ada.sees(ada.do("width", 500), 1, "width bob 480")
	ada.do("show", "off")
	ada.loses("picture bob")
	ada.sees(ada.do("show", "on"), settled, "picture bob")
	ada.sees(time.Time{}, 1, "quality bob excellent")

	for preferred, carried := range map[string]signalpb.Codec{"h264": signalpb.Codec_CODEC_H264, "av1": signalpb.Codec_CODEC_VP8} {
		ada.sees(bob.do("camera", "off"), 1, "unsubscribed bob video")
		ada.sees(bob.do("camera", preferred), settled, "picture bob")
		if tracks := s.host.Roster().Tracks; tracks[len(tracks)-1].Codec != carried {
			t.Errorf("a client that prefers %s has published %v", preferred, tracks[len(tracks)-1])
		}
	}
	// The host would hear him among the talkers too, with no subscription.
	bob.do("restrict", "ada")
	s.host.loses("sound bob")
	s.host.loses("picture bob")
	ada.receives("bob")
	bob.do("restrict", "host")
	ada.loses("sound bob")
	ada.loses("picture bob")
	s.host.sees(time.Now(), settled, "sound bob")
	bob.do("restrict", "ada")
	ada.receives("bob")
}

func TestTheRoomsRulesHold(t *testing.T) {
	each(t, []sdk{chromium, {"chromium", 2}}, func(t *testing.T, kind sdk) {
		s := newStudio(t, small)
		host, first, ada := s.host, s.invite(golang, "ada"), s.invite(kind, "ada")
		first.sees(time.Time{}, 1, replaced)

		who, _ := host.find("ada", camera)
		host.does(host.SetGrants(&signalpb.GrantsChange{Participant: who.Id, Publish: new(false), Subscribe: new(false)}))
		ada.sees(time.Time{}, 1, "may-publish ada false")
		ada.sees(time.Time{}, 2, "unsubscribed host")
		host.loses("picture ada")
		host.does(host.SetGrants(&signalpb.GrantsChange{Participant: who.Id, Subscribe: new(true)}))
		ada.receives("host")

		host.does(host.SetPolicy(&signalpb.Policy{Locked: new(true)}))
		for why, key := range map[string]token.Key{"locked": s.key(), "signature is invalid": {ID: s.key().ID, Secret: []byte("guessed")}} {
			eve := s.start(kind, s.url(), s.token(key, "eve"), "eve")
			eve.sees(time.Time{}, 1, "refused")
			if said := eve.all("refused")[0].text; !strings.Contains(said, why) {
				t.Errorf("the app was told %q, which lacks %q", said, why)
			}
		}
		host.does(host.EndRoom())
		ada.sees(time.Time{}, 1, roomEnded)
	})
}

func TestInACrowdWhoeverTalksIsHeard(t *testing.T) {
	each(t, []sdk{chromium, golang}, func(t *testing.T, kind sdk) {
		s := newStudio(t, small)
		ada := s.invite(kind, "ada")
		var last *host
		for i := range room.MaxAudioSlots + 5 {
			last = s.enter(fmt.Sprint("quiet-", i), token.Grants{Publish: true})
			_, published := last.Publish(client.TrackConfig{Source: microphone})
			last.does(published)
		}
		f, err := makeFilm()
		s.check(err)
		from := time.Now()
		last.play(microphone, f.Sounds, 20*time.Millisecond)
		ada.sees(from, settled, "sound "+last.identity)
		t.Logf("she is heard after %v", ada.since(from, "sound "+last.identity)[0].at.Sub(from))
		ada.receives("host")
	})
}
