//go:build faults

package stock

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// timeout only tells "slow" from "never". The benchmark has the times.
const timeout = time.Minute

// unrelated is how far apart crashes must be for a room not to be put in quarantine for killing its owners.
const unrelated = 3500 * time.Millisecond

// studio is one room in a cluster of its own, with a moderator on the Go client.
type studio struct {
	testing.TB
	meter
	cluster *cluster.Cluster
	host    *client.Client
	browser *browser
	// watched has the name of the stream of each track that the host receives, and slots counts her video slots in use.
	watched sync.Map
	slots   int
	// left has why each identity last left.
	left      sync.Map
	handedOff time.Time
}

func newStudio(t testing.TB, cfg cluster.Config) *studio {
	cfg.StoreNodes, cfg.Loops = 1, 1
	s := &studio{TB: t, cluster: clustertest.Start(t, cfg), meter: meter{streams: map[string][]arrival{}}}
	// A picture is numbered by the frames before it and the packets that never came.
	type counts struct{ first, highest, packets, frames uint64 }
	tracks := map[uint32]*counts{}
	var err error
	s.host, err = client.New(client.Config{
		Gateways: s.cluster.Gateways(), Token: s.token("host", token.Grants{Publish: true, Subscribe: true, Moderate: true}), VideoSlots: 4,
		H264: true, VP9: true, AV1: true,
		OnPacket: func(p *client.Packet) {
			if tracks[p.Track] == nil {
				tracks[p.Track] = &counts{first: p.Index}
			}
			c := tracks[p.Track]
			c.highest, c.packets = max(c.highest, p.Index), c.packets+1
		},
		OnFrame: func(f *client.Frame) {
			c := tracks[f.Track]
			c.frames++
			if stream, ok := s.watched.Load(f.Track); ok {
				s.note(stream.(string), time.Now(), uint16(c.frames+c.highest-c.first-c.packets))
			}
		},
		OnEvent: func(e *signalpb.Event) {
			if left := e.GetLeft(); left != nil {
				s.left.Store(left.Identity, left.Reason)
			}
		},
	})
	s.check(err)
	t.Cleanup(s.host.Close)
	s.check(s.host.Join(s.deadline()))
	return s
}

func (s *studio) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *studio) deadline() context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	s.Cleanup(cancel)
	return ctx
}

func (s *studio) do(r *client.Request) {
	s.Helper()
	s.check(r.Wait(s.deadline()))
}

func (s *studio) await(what string, happened func() bool) {
	s.Helper()
	for began := time.Now(); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > timeout {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

func (s *studio) token(identity string, grants token.Grants) string {
	signed, err := s.cluster.Token(token.Claims{Room: "studio", Identity: identity, Grants: grants, Expires: time.Now().Add(time.Hour)})
	s.check(err)
	return signed
}

func (s *studio) gateway(number int) *cluster.Process {
	return s.cluster.Processes(cluster.Gateway)[number]
}

// start runs a client until the test ends, and shows what it printed if that fails.
func (s *studio) start(cmd *exec.Cmd) *os.Process {
	s.Helper()
	log, err := os.Create(filepath.Join(s.TempDir(), "log"))
	s.check(err)
	cmd.Stdout, cmd.Stderr = log, log
	s.check(cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Process.Kill()
		_, _ = cmd.Wait(), log.Close()
		if text, _ := os.ReadFile(log.Name()); s.Failed() {
			s.Logf("%s printed:\n%s", cmd.Path, text[max(len(text)-2000, 0):])
		}
	})
	return cmd.Process
}

func (s *studio) participant(identity string) *signalpb.Participant {
	for _, p := range s.host.Roster().GetParticipants() {
		if p.Identity == identity {
			return p
		}
	}
	return nil
}

// watch has the host receive a publisher's two tracks, and returns the video's codec. Sound must reach her as any talker's does.
func (s *studio) watch(identity string) (video signalpb.Codec) {
	s.Helper()
	var tracks []*signalpb.Track
	s.await("the tracks of "+identity, func() bool {
		id := s.participant(identity).GetId()
		tracks = slices.DeleteFunc(slices.Clone(s.host.Roster().GetTracks()), func(t *signalpb.Track) bool { return t.Participant != id })
		return len(tracks) == 2
	})
	s.expect(identity)
	for _, t := range tracks {
		if t.Codec == signalpb.Codec_CODEC_OPUS {
			s.watched.Store(t.Id, sound(identity))
			continue
		}
		s.watched.Store(t.Id, picture(identity))
		s.do(s.host.Subscribe(s.slots, t.Id, len(t.Layers)-1))
		s.slots, video = s.slots+1, t.Codec
	}
	return video
}

// flows waits until every stream has brought some more frames.
func (s *studio) flows(when string, frames int) {
	s.Helper()
	from := time.Now()
	for _, stream := range s.expected {
		s.await(fmt.Sprintf("%s %s", stream, when), func() bool { return s.since(stream, from).frames >= frames })
	}
}

// handOff does something to the room's owner, and returns that once the room has another.
func (s *studio) handOff(fault func(*cluster.Process) error) *cluster.Process {
	s.Helper()
	time.Sleep(time.Until(s.handedOff.Add(unrelated)))
	before := s.host.Session()
	owner := s.cluster.Process(before.Worker)
	s.check(fault(owner))
	s.await("a new owner", func() bool { return s.host.Session().Worker != before.Worker })
	s.handedOff = time.Now()
	return owner
}

// revive starts a process again once it has exited.
func (s *studio) revive(p *cluster.Process) {
	s.Helper()
	s.check(p.Restart(s.deadline()))
	s.check(p.Ready(s.deadline()))
}
