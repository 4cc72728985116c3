//go:build faults

package livekit

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

func TestEgressRecordsARoomAndATrackThroughARecordersCrash(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.FreeAddress(t)
	s := newHookedStudio(t, "http://"+endpoint.String())
	first, err := s.cluster.Add(cluster.Recorder)
	s.check(err)
	a := app{s.run("the app", "node", "js/dist/app.js", s.url(), s.key().ID, string(s.key().Secret), fmt.Sprint(endpoint.Port()))}
	s.start(node, s.url(), strings.Trim(a.gets(`token "studio", "ada"`), `"`), "ada")
	a.sees(time.Time{}, 2, "hook track_published")
	var her struct{ Tracks []struct{ Sid string } }
	var room, track struct{ EgressID string }
	s.check(json.Unmarshal([]byte(a.gets(`getParticipant "studio", "ada"`)), &her))
	a.gets(`startRoomCompositeEgress "studio", {"file": {}}, {"customBaseUrl": "http://127.0.0.1/layout"}`, "failed unimplemented", "custom_base_url")
	s.check(json.Unmarshal([]byte(a.gets(`startRoomCompositeEgress "studio", {"file": {"filepath": "out/{room_name}-1.mp4"}}, {"layout": "grid"}`, `"grid"`)), &room))
	s.check(json.Unmarshal([]byte(a.gets(fmt.Sprintf(`startTrackEgress "studio", {"filepath": "{publisher_identity}"}, %q`, her.Tracks[0].Sid), her.Tracks[0].Sid)), &track))
	a.sees(time.Time{}, 2, "hook egress_started")
	active := func() bool { return strings.Count(a.gets(`listEgress {"active": true}`), "EGRESS_ACTIVE") == 2 }
	s.await("both to be active", active)
	a.gets(fmt.Sprintf(`updateLayout %q, "single-speaker"`, room.EgressID), "single-speaker")
	_, err = s.cluster.Add(cluster.Recorder)
	s.check(err)
	time.Sleep(3 * time.Second)
	s.check(first.Kill())
	time.Sleep(8 * time.Second)
	a.gets(fmt.Sprintf(`stopEgress %q`, room.EgressID), "EGRESS_")
	a.gets(`removeParticipant "studio", "ada"`) // Her track's egress ends with it.
	a.sees(time.Time{}, 2, "hook egress_ended")

	files := map[string]string{room.EgressID: "studio-1.mp4", track.EgressID: "ada.mkv"}
	for _, ended := range a.all("hook egress_ended") {
		var hook struct {
			EgressInfo struct {
				EgressID, Status, Details, RoomID string
				FileResults                       []struct{ Location string }
			}
		}
		_, body, _ := strings.Cut(ended.text, "{")
		s.check(json.Unmarshal([]byte("{"+body), &hook))
		info := hook.EgressInfo
		if info.Status != "EGRESS_COMPLETE" || len(info.FileResults) != 1 || !strings.Contains(info.Details, "missing") || !strings.HasPrefix(info.RoomID, "RM_") {
			t.Fatalf("an egress ended as %s", ended.text)
		}
		var seconds float64
		file := info.FileResults[0].Location
		probed, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", file).Output()
		s.check(err)
		if _, err := fmt.Sscan(string(probed), &seconds); err != nil || seconds < 5 || filepath.Base(file) != files[info.EgressID] {
			t.Errorf("%s lasts %s", file, probed)
		}
	}
	a.gets(fmt.Sprintf(`listEgress {"egressId": %q}`, track.EgressID), "ada.mkv")
}
