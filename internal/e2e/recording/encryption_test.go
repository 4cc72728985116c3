//go:build faults

package recording

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.enter("ada").hum(adaPitch)
	ids := m.record("mp4", "tracks")
	eve := &person{meeting: m, Client: m.join("eve", token.Grants{Publish: true}, nil, bytes.Repeat([]byte{1}, 32))}
	eve.show(signalpb.Source_SOURCE_SCREEN, "red", "320x180", false)

	err := m.call(http.MethodPost, new(adminpb.StartRecording), new(adminpb.Recording), admin.Path("rooms", roomName, "recordings"))
	if err == nil || !strings.Contains(err.Error(), "a recorder has no key") {
		t.Errorf("a new recording got %v", err)
	}
	for _, id := range ids {
		m.awaitProblem(id, "encrypted end to end")
		await(t, "the host to be told", func() bool { return strings.Contains(m.host.Roster().Recordings[0].Problem, "encrypted") })
		await(t, "a hole", func() bool { return len(m.get(id).Holes) > 0 })
	}
	m.stop(ids...)
	for _, id := range ids {
		r := m.awaitEnd(id, unbroken)
		if len(r.Holes) == 0 || slices.ContainsFunc(r.Files, func(f *adminpb.RecordedFile) bool { return f.Identity == "eve" }) {
			t.Errorf("the recording ended as %v", r)
		}
	}
}
