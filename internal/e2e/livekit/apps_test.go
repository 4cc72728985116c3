//go:build faults

package livekit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// app is js/app.ts.
type app struct{ *guest }

// gets makes a call, whose answer must have some texts.
func (a app) gets(call string, texts ...string) string {
	a.Helper()
	before := len(a.all("answer"))
	a.do(call)
	a.sees(time.Time{}, before+1, "answer")
	answer := a.all("answer")[before].text
	lacks := slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(answer, text) })
	if lacks || len(texts) == 0 && strings.HasPrefix(answer, "failed") {
		a.Fatalf("%s gives %s, want %q", call, answer, texts)
	}
	return answer
}

// newHookedStudio has no host, and sends webhooks in LiveKit's format.
func newHookedStudio(t testing.TB, endpoint string) *studio {
	folder := t.TempDir()
	trial{t}.check(credentials.Init(folder))
	return &studio{trial: trial{t}, cluster: clustertest.Start(t, cluster.Config{
		StoreNodes: 1, Gateways: 1, Workers: 2, Relays: 1, Loops: 1, Credentials: folder, Args: map[cluster.Role][]string{cluster.Worker: {
			"--webhook-format", "livekit", "--webhook-url", endpoint, "--webhook-secret-file", filepath.Join(folder, "admin", "token.keys"),
		}},
	})}
}

func TestTheServerSDKSignsTokensManagesARoomAndVerifiesWebhooks(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.FreeAddress(t)
	s := newHookedStudio(t, "http://"+endpoint.String())
	a := app{s.run("the app", "node", "js/dist/app.js", s.url(), s.key().ID, string(s.key().Secret), fmt.Sprint(endpoint.Port()))}

	var room, her struct {
		Sid    string
		Tracks []struct{ Sid string }
	}
	s.check(json.Unmarshal([]byte(a.gets(`createRoom {"name": "studio", "metadata": "agenda", "maxParticipants": 2}`, `"emptyTimeout":300`)), &room))
	a.gets(`createRoom {"name": "studio", "emptyTimeout": 3600}`)
	a.gets(`createRoom {"name": "studio"}`, `"emptyTimeout":3600`)
	enter := func(kind sdk, identity string) *guest {
		g := s.start(kind, s.url(), strings.Trim(a.gets(fmt.Sprintf(`token "studio", %q`, identity)), `"`), identity)
		g.sees(time.Time{}, 1, "joined")
		return g
	}
	ada := enter(node, "ada")
	a.sees(time.Time{}, 2, "hook track_published")
	bob := enter(sdk{"node", 2}, "bob")
	ada.receives("bob")
	a.gets(`listRooms`, room.Sid, `"numParticipants":2`, `"numPublishers":2`, `"metadata":"agenda"`, `"maxParticipants":2`)
	if names := a.gets(`listRooms ["nowhere"]`) + a.gets(`listParticipants "nowhere"`); names != "[][]" || strings.Count(a.gets(`listParticipants "studio"`), `"identity"`) != 2 {
		t.Errorf("the lists have too much: %s", names)
	}

	from := time.Now()
	a.gets(`updateRoomMetadata "studio", "minutes"`, `"metadata":"minutes"`)
	a.gets(`updateParticipant "studio", "ada", {"metadata": "chair", "name": "Ada L", "attributes": {"mood": "calm"}}`, `"name":"Ada L"`)
	a.gets(`sendData "studio", [98], 0, {"topic": "note", "destinationIdentities": ["bob", "nobody"]}`)
	a.gets(`sendData "studio", [110], 0, {"topic": "note", "destinationIdentities": ["nobody"]}`)
	a.gets(`sendData "studio", [97], 0, {"topic": "note"}`)
	for _, words := range []string{"room-metadata minutes", "metadata ada chair", "attribute ada calm", "data  note b", "data  note a"} {
		bob.sees(from, 1, words)
	}
	ada.sees(from, 1, "data  note a")
	if len(ada.all("data")) != 1 || len(bob.all("data")) != 2 {
		t.Errorf("Ada got %v, and Bob %v", ada.all("data"), bob.all("data"))
	}
	s.check(json.Unmarshal([]byte(a.gets(`getParticipant "studio", "ada"`)), &her))
	a.gets(fmt.Sprintf(`mutePublishedTrack "studio", "bob", %q, true`, her.Tracks[1].Sid), "failed not_found")
	a.gets(fmt.Sprintf(`mutePublishedTrack "studio", "ada", %q, true`, her.Tracks[1].Sid), `"muted":true`)
	bob.sees(from, 1, "muted ada audio")
	a.gets(fmt.Sprintf(`mutePublishedTrack "studio", "ada", %q, false`, her.Tracks[1].Sid), "failed failed_precondition")
	bob.sees(from, 1, "picture ada")
	a.gets(fmt.Sprintf(`updateSubscriptions "studio", "bob", [%q], false`, her.Tracks[0].Sid))
	bob.loses("picture ada")
	a.gets(`listEgress`, "[]")
	a.gets(`forge`, "failed unauthenticated")

	// The worker that logs the rest dies, so its successor must describe people and tracks that have gone.
	a.gets(`setDown true`)
	a.gets(`updateParticipant "studio", "bob", {"permission": {"canSubscribe": true}}`, `"canPublish":false`)
	ada.sees(from, 1, "unsubscribed bob video")
	a.gets(`removeParticipant "studio", "bob"`)
	bob.sees(from, 1, fmt.Sprint("disconnected ", int(livekitpb.DisconnectReason_PARTICIPANT_REMOVED)))
	shard, err := s.cluster.Inspect(s.deadline(), 0)
	s.check(err)
	a.gets(`deleteRoom "studio"`)
	ada.sees(from, 1, fmt.Sprint("disconnected ", int(livekitpb.DisconnectReason_ROOM_DELETED)))
	s.check(s.cluster.Process(shard.Rooms[0].Claim.Owner.Name).Kill())
	a.gets(`deleteRoom "studio"`, "failed not_found")
	a.gets(`setDown false`)
	a.sees(from, 1, "hook room_finished")

	var story, ids []string
	for _, l := range a.all("hook") {
		var hook struct {
			ID, Event string
			Room      struct {
				Sid, Name, Metadata string
				CreationTime        int64 `json:",string"`
			}
			Participant struct{ Sid, Identity, Metadata, DisconnectReason string }
			Track       struct{ Name string }
		}
		_, body, _ := strings.Cut(l.text, " ")
		s.check(json.Unmarshal([]byte(body), &hook))
		if slices.Contains(ids, hook.ID) || hook.Event == "lantern_events_lost" && hook.Room.Name == "" { // A new store sends that.
			continue
		}
		who := hook.Participant
		if age := time.Since(time.Unix(hook.Room.CreationTime, 0)); hook.Room.Sid != room.Sid || who.Identity == "ada" && who.Sid != her.Sid || age.Abs() > time.Hour {
			t.Errorf("a webhook has other ids or times than the calls had: %v", &hook)
		}
		words := strings.Fields(fmt.Sprintln(hook.Event, who.Identity, hook.Track.Name, who.Metadata, who.DisconnectReason, hook.Room.Metadata))
		story, ids = append(story, strings.Join(words, " ")), append(ids, hook.ID)
	}
	if want := []string{
		"room_started",
		"participant_joined ada of ada agenda", "track_published ada camera", "track_published ada microphone",
		"participant_joined bob of bob agenda", "track_published bob camera", "track_published bob microphone",
		"track_unpublished bob camera", "track_unpublished bob microphone", "participant_left bob of bob PARTICIPANT_REMOVED minutes",
		"track_unpublished ada camera minutes", "track_unpublished ada microphone minutes", "participant_left ada chair ROOM_DELETED minutes",
		"room_finished minutes",
	}; !slices.Equal(story, want) {
		t.Errorf("the webhooks were\n%s", strings.Join(story, "\n"))
	}
}

func TestTheVideoConferenceExampleChatsAndSharesAScreenThroughACrash(t *testing.T) {
	t.Parallel()
	s := &studio{trial: trial{t}, cluster: clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 2, Relays: 1, Loops: 1})}
	address := clustertest.FreeAddress(t)
	server := s.cluster.CommandOf("node", "../../../examples/livekit-react/build/server.js")
	server.Env = append(os.Environ(), "LIVEKIT_URL="+s.url(), "LIVEKIT_API_KEY="+s.key().ID, "LIVEKIT_API_SECRET="+string(s.key().Secret), fmt.Sprint("PORT=", address.Port()))
	printed, err := server.StdoutPipe()
	s.check(cmp.Or(err, server.Start()))
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	var url string
	_, err = fmt.Fscan(printed, &url)
	s.check(err)

	people := s.run("the browser", "node", "js/dist/conference.js", url)
	people.sees(people.do("before"), 1, "done before")
	shard, err := s.cluster.Inspect(s.deadline(), 0)
	s.check(err)
	s.check(s.cluster.Process(shard.Rooms[0].Claim.Owner.Name).Kill())
	people.sees(people.do("after"), 1, "done after")
	if len(people.all("uncaught")) > 0 {
		t.Errorf("the page had the errors %v", people.all("uncaught"))
	}
}
