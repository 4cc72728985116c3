//go:build faults

package livekit

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// upgrade is a recorded meeting with every kind of client, in a cluster that the last release founded.
type upgrade struct {
	*studio
	guest *guest
	// recorderRestarts each cost a recording one short hole.
	recorderRestarts int
}

func TestEveryKindOfClientAndARecordingOutlastAnUpgradeAndARollback(t *testing.T) {
	t.Parallel()
	released, this := clustertest.Release(t, clustertest.LastRelease), clustertest.OwnBinary(t)
	u := &upgrade{studio: newStudio(t, cluster.Config{Binary: released, StoreNodes: 3, Gateways: 2, Workers: 2, Relays: 2, Recorders: 2})}
	u.guest = u.invite(node, "ada")
	u.startEncoder()
	recording := u.record()
	u.allFlows()

	var servers []*cluster.Process
	for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker, cluster.Relay, cluster.Recorder} {
		servers = append(servers, u.cluster.Processes(role)...)
	}
	for _, p := range servers {
		u.install(p, this)
	}
	// Until the upgrade is finished, the new build offers all that the last release did.
	u.exchanges(u.invite(golang, "bob"))
	u.finishRecording(u.record(), 0)
	for _, p := range slices.Backward(servers) {
		u.install(p, released)
	}
	for _, p := range servers {
		u.install(p, this)
	}
	var finished adminpb.Upgrade
	u.callAdmin(http.MethodPost, admin.Path("upgrade", "finish"), nil, &finished)
	if finished.Version != version.Current {
		t.Fatalf("the upgrade ends as {%v}", &finished)
	}
	u.handOff(kill)
	u.allFlows()
	u.exchanges(u.guest)
	u.finishRecording(recording, u.recorderRestarts)
	if left := u.host.all("left encoder"); len(left) > 0 {
		t.Errorf("the encoder's session has ended: %v", left)
	}
}

func (u *upgrade) install(p *cluster.Process, binary string) {
	u.Helper()
	u.Log("restart", p.Name, "with", binary)
	p.SetBinary(binary)
	u.check(p.Drain())
	u.revive(p)
	if p.Role == cluster.Recorder {
		u.recorderRestarts++
	}
	u.allFlows()
}

func (u *upgrade) allFlows() {
	u.Helper()
	from := time.Now()
	u.flows(u.guest)
	u.host.sees(from, settled, "sound encoder")
}

// startEncoder has ffmpeg send a tone by WHIP.
func (u *upgrade) startEncoder() {
	signed, err := u.cluster.Token(token.Claims{Room: roomName, Identity: "encoder", Grants: token.Grants{Publish: true}})
	u.check(err)
	ffmpeg, err := filepath.Abs("../../../.tools/stock/bin/ffmpeg")
	u.check(err)
	const tone = "-nostdin -v error -re -f lavfi -i sine=sample_rate=48000:samples_per_frame=960 -c:a libopus -ac 2 -f whip -authorization"
	encoder := u.cluster.CommandOf(ffmpeg, append(strings.Fields(tone), signed, u.cluster.Process("g1").URL()+"/v1/whip")...)
	u.check(encoder.Start())
	u.Cleanup(func() {
		_ = encoder.Process.Kill() // If it has ended by itself, the test has seen that.
		_ = encoder.Wait()
	})
}

func (u *upgrade) callAdmin(method, path string, in, out proto.Message) {
	u.Helper()
	signed, err := u.cluster.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	u.check(err)
	u.check(admin.Client{URL: u.cluster.Process("g1").URL(), Token: signed}.Call(u.deadline(), method, path, in, out))
}

// record returns the id of a new recording, once that is active.
func (u *upgrade) record() string {
	u.Helper()
	var r adminpb.Recording
	u.callAdmin(http.MethodPost, admin.Path("rooms", roomName, "recordings"), &adminpb.StartRecording{Format: "tracks"}, &r)
	u.awaitRecording(r.Id, "active")
	u.allFlows()
	return r.Id
}

func (u *upgrade) awaitRecording(id, state string) *adminpb.Recording {
	u.Helper()
	r := new(adminpb.Recording)
	u.await("a recording to be "+state, func() bool {
		u.callAdmin(http.MethodGet, admin.RecordingsPath(roomName, id), nil, r)
		return r.State == state
	})
	return r
}

func (u *upgrade) finishRecording(id string, mostHoles int) {
	u.Helper()
	u.callAdmin(http.MethodPost, admin.Path("rooms", roomName, "recordings", id, "stop"), nil, new(adminpb.Recording))
	if r := u.awaitRecording(id, "finished"); len(r.Files) == 0 || len(r.Holes) > mostHoles || r.Problem != "" {
		u.Errorf("the recording is {%v}", r)
	}
}
