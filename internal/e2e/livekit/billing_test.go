//go:build faults

package livekit

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/livekit/access"
)

// bill is what a participant_left says of somebody's bytes.
type bill struct {
	Up   float64 `json:"uplinkBytes,string"`
	Down float64 `json:"downlinkBytes,string"`
}

// handshakeBytes is about what DTLS and SCTP take each way to set a peer connection up. A client counts those, and a bill does not.
const handshakeBytes = 1500

func differs(billed, counted float64) bool { return math.Abs(billed-counted) > counted/100 }

// Bob has a second peer connection, which the room counts as another participant.
func TestACustomersPeopleAreBilledForTheirBytesOnceThroughACrash(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	bills := map[string]map[string]bill{}
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook struct {
			ID, Event   string
			Participant struct{ Identity string }
			Lantern     struct{ Summary struct{ Usage bill } }
		}
		if err := json.NewDecoder(r.Body).Decode(&hook); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		if who := hook.Participant.Identity; hook.Event == "participant_left" {
			if bills[who] == nil {
				bills[who] = map[string]bill{}
			}
			bills[who][hook.ID] = hook.Lantern.Summary.Usage
		}
	}))
	defer endpoint.Close()
	folder := t.TempDir()
	trial{t}.check(credentials.Init(folder))
	acme, err := credentials.AddAppKey(folder, "acme-*")
	trial{t}.check(err)
	s := &studio{trial: trial{t}, cluster: clustertest.Start(t, cluster.Config{
		StoreNodes: 1, Gateways: 1, Workers: 2, Relays: 1, Loops: 1, Credentials: folder, Args: map[cluster.Role][]string{cluster.Worker: {
			"--webhook-format", "livekit", "--webhook-url", endpoint.URL, "--webhook-secret-file", filepath.Join(folder, "admin", "token.keys"),
		}},
	})}
	grants := access.Grants{Room: "acme-1"}
	ada, bob := s.start(node, s.url(), s.tokenWith(acme, "ada", grants), "ada"), s.start(sdk{"node", 2}, s.url(), s.tokenWith(acme, "bob", grants), "bob")
	ada.receives("bob")
	time.Sleep(9 * time.Second)
	bob.do("watch off") // His downlink falls to a fraction just before the crash.
	time.Sleep(time.Second)
	s.check(s.busiest(cluster.Worker, "lantern_worker_participants").Kill())
	time.Sleep(10 * time.Second)
	ada.receives("bob")
	s.app(s.url(), acme).gets(`listParticipants "studio"`, "failed unauthenticated", "acme-")

	counted := map[string]bill{}
	for _, g := range []*guest{ada, bob} {
		g.sees(g.do("rest"), 1, "resting")
	}
	time.Sleep(time.Second)
	for _, g := range []*guest{ada, bob} {
		g.sees(g.do("bytes"), 1, "down")
		up, _ := strconv.ParseFloat(g.all("up")[0].text, 64)
		down, _ := strconv.ParseFloat(g.all("down")[0].text, 64)
		handshakes := handshakeBytes * map[*guest]float64{ada: 1, bob: 2}[g]
		counted[g.identity] = bill{up - handshakes, down - handshakes}
		g.do("leave")
	}
	s.await("both leaves", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(bills) >= len(counted)
	})
	mu.Lock()
	defer mu.Unlock()
	for who, byEvent := range bills {
		for _, billed := range byEvent {
			own := counted[who]
			t.Logf("%s is billed %+v, and has counted %+v", who, billed, own)
			if len(byEvent) > 1 || differs(billed.Up, own.Up) || differs(billed.Down, own.Down) {
				t.Errorf("that is not right, or is one of %d bills", len(byEvent))
			}
		}
	}
}
