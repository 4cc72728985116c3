//go:build faults

package livekit

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// unrelated is how far apart crashes must be for a room not to be put in quarantine for killing its owners.
const unrelated = 3500 * time.Millisecond

// studio is one room in a cluster of its own, with a moderator on our Go client.
type studio struct {
	trial
	cluster *cluster.Cluster
	host    *host
	crashed time.Time
}

func newStudio(t testing.TB, cfg cluster.Config) *studio {
	cfg.StoreNodes, cfg.Loops, cfg.Balancer = cmp.Or(cfg.StoreNodes, 1), 1, true
	s := &studio{trial: trial{t}, cluster: clustertest.Start(t, cfg)}
	s.host = s.enter("host", token.Grants{Publish: true, Subscribe: true, Moderate: true})
	f, err := makeFilm()
	s.check(err)
	s.host.play(microphone, f.Sounds, 20*time.Millisecond)
	s.host.play(camera, f.Pictures, time.Second/30)
	return s
}

func (s *studio) url() string { return strings.TrimSuffix(s.cluster.Gateways()[0], "/v1/signal") }

func (s *studio) key() token.Key { return s.cluster.Admin().TokenKeys()[0] }

// invite returns once a guest and the host see and hear each other.
func (s *studio) invite(kind sdk, identity string) *guest {
	s.Helper()
	g := s.start(kind, s.url(), s.token(s.key(), identity), identity)
	g.sees(time.Time{}, 1, "joined")
	s.flows(g)
	return g
}

func (s *studio) flows(g *guest) {
	s.Helper()
	from := time.Now()
	for _, medium := range []string{"sound ", "picture "} {
		g.sees(from, settled, medium+"host")
		s.host.sees(from, settled, medium+g.identity)
	}
}

// exchanges checks that a guest's data channel works both ways.
func (s *studio) exchanges(g *guest) {
	s.Helper()
	from := g.do("send", "hello")
	s.host.does(s.host.SendMessage(0, "note", []byte("hello")))
	s.host.sees(from, 1, "data "+g.identity+" note hello")
	g.sees(from, 1, "data host note hello")
	time.Sleep(time.Millisecond) // A record is read from a whole millisecond on, and the caller's next must not have these.
}

// handOff does something to the room's owner, and returns that once the room has another.
func (s *studio) handOff(fault func(*cluster.Process) error) *cluster.Process {
	s.Helper()
	before := s.host.Session().Worker
	s.check(fault(s.cluster.Process(before)))
	s.await("a new owner", func() bool { return s.host.Session().Worker != before })
	return s.cluster.Process(before)
}

// rest comes before a crash.
func (s *studio) rest() {
	time.Sleep(time.Until(s.crashed.Add(unrelated)))
	s.crashed = time.Now()
}

// revive starts a process again once it has exited.
func (s *studio) revive(p *cluster.Process) {
	s.Helper()
	s.check(p.Restart(s.deadline()))
	s.check(p.Ready(s.deadline()))
}

// host is our Go client. It receives everybody, and records that in the words of a guest.
type host struct {
	person
	*client.Client
	// names has the identity behind each participant's and each track's id.
	names sync.Map
	// codecs has that of each identity's last picture.
	codecs sync.Map
	// slots has one for each identity and source, so that somebody who joins again and again displaces nobody.
	slots map[string]int
	// missing counts the packets that have not come, below the highest index of each track.
	missing atomic.Int64
}

func (s *studio) enter(identity string, grants token.Grants) *host {
	t := s.trial
	h := &host{person: person{trial: t, identity: identity}, slots: map[string]int{}}
	signed, err := s.cluster.Token(token.Claims{Room: roomName, Identity: identity, Grants: grants})
	t.check(err)
	highest := map[uint32]uint64{}
	h.Client, err = client.New(client.Config{
		Gateways: s.cluster.Gateways(), Token: signed, VP9: true, VideoSlots: hostSlots, AudioSlots: hostSlots, OnEvent: h.follow,
		OnLossy: func(m *signalpb.LossyMessage) { h.say("data", m.From, m.Topic, string(m.Data)) },
		OnPacket: func(p *client.Packet) {
			before := cmp.Or(highest[p.Track], p.Index-1)
			highest[p.Track] = max(before, p.Index)
			h.missing.Add(int64(highest[p.Track]-before) - 1)
		},
		OnFrame: func(f *client.Frame) {
			h.say(map[bool]string{true: "sound", false: "picture"}[f.Codec == signalpb.Codec_CODEC_OPUS], f.Track)
			if name, _ := h.names.Load(f.Track); f.Video {
				h.codecs.Store(name, f.Codec)
			}
		},
	})
	t.check(err)
	t.Cleanup(h.Close)
	t.check(h.Join(t.deadline()))
	return h
}

const hostSlots = 16

func (h *host) say(what string, id uint32, more ...string) {
	name, _ := h.names.Load(id)
	h.note(time.Now(), strings.Join(append([]string{what, fmt.Sprint(name)}, more...), " "))
}

func (h *host) codecOf(identity string) any {
	codec, _ := h.codecs.Load(identity)
	return codec
}

func (h *host) follow(e *signalpb.Event) {
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		h.names.Store(kind.Joined.Id, kind.Joined.Identity)
	case *signalpb.Event_Left:
		h.say("left", kind.Left.Participant, enum.Word(kind.Left.Reason))
	case *signalpb.Event_Message:
		h.say("data", e.Actor, kind.Message.Topic, string(kind.Message.Data))
	case *signalpb.Event_Muted:
		h.say("muted", kind.Muted.Track, fmt.Sprint(kind.Muted.Muted))
	case *signalpb.Event_Attributes:
		h.say("attribute", kind.Attributes.Participant, kind.Attributes.Values["mood"])
	case *signalpb.Event_Unpublished:
		h.say("unpublished", kind.Unpublished.Track)
	case *signalpb.Event_Published:
		t := kind.Published
		name, other := h.names.Load(t.Participant)
		if !other {
			return
		}
		h.names.Store(t.Id, name)
		h.say("layers", t.Id, fmt.Sprint(len(t.Layers)))
		source := fmt.Sprint(name, t.Source)
		if _, known := h.slots[source]; !known {
			h.slots[source] = len(h.slots) % hostSlots
		}
		if t.Codec == signalpb.Codec_CODEC_OPUS {
			h.SubscribeAudio(h.slots[source], t.Id)
		} else {
			h.Subscribe(h.slots[source], t.Id, len(t.Layers)-1)
		}
	}
}

func (h *host) does(r *client.Request) {
	h.Helper()
	h.check(r.Wait(h.deadline()))
}

// play sends frames in a loop, which starts again when a keyframe is asked for.
func (h *host) play(source signalpb.Source, frames [][]byte, interval time.Duration) {
	var next atomic.Int64
	track, published := h.Publish(client.TrackConfig{Source: source, OnKeyframeRequest: func(int) { next.Store(0) }})
	h.does(published)
	go h.pace(interval, func(at time.Duration) {
		i := int(next.Add(1)-1) % len(frames)
		_ = track.Write(client.Sample{Data: frames[i], Time: at, Level: 20}) // What is not sent is seen not to arrive.
	})
}

// pace calls a function at an interval until the test ends.
func (h *host) pace(interval time.Duration, tick func(at time.Duration)) {
	ctx := h.Context()
	for start, at := time.Now(), time.Duration(0); ctx.Err() == nil; at += interval {
		time.Sleep(at - time.Since(start))
		tick(at)
	}
}

// find returns somebody's id, and that of her track from a source.
func (h *host) find(identity string, source signalpb.Source) (participant *signalpb.Participant, track uint32) {
	roster := h.Roster()
	for _, p := range roster.Participants {
		if p.Identity == identity {
			participant = p
		}
	}
	for _, t := range roster.Tracks {
		if t.Participant == participant.GetId() && t.Source == source {
			track = t.Id
		}
	}
	return participant, track
}
