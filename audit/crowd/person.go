package crowd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const videoSlots = 3

// seat is a place in a room. When its holder goes, somebody new takes it.
type seat struct {
	room               string
	random             *rand.Rand
	microphone, camera bool
	moderate, fullFeed bool
	stays, surges      bool
	straggles          bool
	// swells says that its camera follows Crowd.Swell, and brief that its holder stays only some seconds.
	swells, brief bool
	// distant puts record.DistantTrip on her media's path, dtx has her talk and rest by turns, and playsVP9 leaves that not to her number.
	distant, dtx, playsVP9 bool
	// splitsFrames has each of her frames take several packets.
	splitsFrames bool
}

type person struct {
	seat
	tap     *tap
	client  *client.Client
	devices []*device
	serial  int
}

func (c *Crowd) newPerson(s seat) *person {
	who := &record.Person{Room: s.room, Moderate: s.moderate, FullFeed: s.fullFeed, Straggles: s.straggles, Distant: s.distant}
	c.Recorder.Update(func(r *record.Record) {
		who.Number, who.Identity = len(r.People), fmt.Sprint("person-", len(r.People))
		r.People = append(r.People, who)
	})
	s.playsVP9 = s.playsVP9 || who.Number%vp8OnlyEvery != 0
	p := &person{seat: s, tap: &tap{crowd: c, person: who}}
	p.tap.straggles.Store(s.straggles)
	first := s.random.IntN(len(c.Gateways))
	cfg := client.Config{
		Gateways:   slices.Concat(c.Gateways[first:], c.Gateways[:first]),
		VideoSlots: videoSlots,
		VP9:        s.playsVP9,
		Token: c.sign(token.Claims{
			Room: s.room, Identity: who.Identity,
			Grants: token.Grants{Publish: true, Subscribe: true, Moderate: s.moderate, FullFeed: s.fullFeed},
		}),
		OnClose: func(err error) {
			if !errors.Is(err, client.ErrLeft) && !errors.Is(err, client.ErrClosed) {
				p.tap.note(record.Ended, 0, []byte(err.Error()))
			}
		},
	}
	p.tap.install(&cfg)
	var err error
	if p.client, err = client.New(cfg); err != nil {
		panic(err) // The configuration is fixed.
	}
	return p
}

// attend is one person's whole visit.
func (p *person) attend(ctx, busy context.Context) {
	defer p.client.Close()
	defer p.tap.close()
	if p.client.Join(ctx) != nil {
		return
	}
	sending, stop := context.WithCancel(ctx)
	var devices sync.WaitGroup
	defer devices.Wait()
	defer stop()
	if p.microphone {
		p.devices = append(p.devices, newDevice(p, signalpb.Source_SOURCE_MICROPHONE))
	}
	if p.camera {
		p.devices = append(p.devices, newDevice(p, signalpb.Source_SOURCE_CAMERA))
	}
	for _, d := range p.devices {
		devices.Go(func() { d.run(sending) })
	}
	if p.room == RoomName(0) {
		sleep(busy, 1500*time.Millisecond) // Until the camera that surges is there to watch.
	}
	for slot := range videoSlots {
		p.watch(slot)
	}
	leaves := time.Now().Add(between(p.random, 2*time.Second, 40*time.Second))
	if p.brief {
		leaves = time.Now().Add(between(p.random, 3*time.Second, 4*time.Second))
	}
	for sleep(busy, between(p.random, 0, 800*time.Millisecond)) && p.client.Err() == nil {
		if !p.stays && time.Now().After(leaves) {
			stop()
			devices.Wait()
			p.leave(ctx)
			return
		}
		p.act()
	}
	select {
	case <-ctx.Done():
	case <-p.client.Done():
	}
}

func (p *person) leave(ctx context.Context) {
	if p.random.IntN(10) == 0 {
		p.tap.note(record.Vanished, 0, nil)
		return
	}
	p.insist(ctx, p.client.Leave)
}

// act makes one request. Each carries a value that no other does.
func (p *person) act() {
	p.serial++
	value := fmt.Sprint(p.tap.person.Identity, "/", p.serial)
	switch n := p.random.IntN(100); {
	case n < 35:
		p.follow(p.client.SendMessage(0, "chat", []byte(value)))
	case n < 50:
		if others := p.client.Roster().GetParticipants(); len(others) > 0 {
			p.follow(p.client.SendMessage(others[p.random.IntN(len(others))].Id, "whisper", []byte(value)))
		}
	case n < 75:
		p.follow(p.client.SetAttributes(map[string]string{fmt.Sprint("key", n%3): value, fmt.Sprint("key", (n+1)%3): ""}))
	case n < 80:
		p.follow(p.client.SetMetadata(value)) // Rejected unless this is the moderator.
	case n < 98:
		p.watch(p.random.IntN(videoSlots))
	case len(p.devices) > 0 && !p.surges:
		p.devices[p.random.IntN(len(p.devices))].interrupt(n == 99)
	}
}

// watch points a slot at somebody else's camera. The cameras are dealt out so that no two slots show the same one.
func (p *person) watch(slot int) {
	self := p.client.Session().Participant
	var cameras []uint32
	for _, t := range p.client.Roster().GetTracks() {
		if t.Source == signalpb.Source_SOURCE_CAMERA && t.Participant != self && int(t.Id)%videoSlots == slot {
			cameras = append(cameras, t.Id)
		}
	}
	if len(cameras) > 0 {
		p.follow(p.client.Subscribe(slot, cameras[p.random.IntN(len(cameras))], p.random.IntN(2)))
	}
}

// follow records what the library tells the application of a request.
func (p *person) follow(r *client.Request) *client.Request {
	r.Then(func(o client.Outcome) {
		var refusal *client.Error
		switch {
		case o.Counter == 0:
		case o.Err == nil:
			p.tap.note(record.Acknowledged, uint32(o.Counter), nil)
		case errors.As(o.Err, &refusal) && !errors.Is(o.Err, client.ErrUndecided):
			p.tap.note(record.Refused, uint32(o.Counter), []byte(refusal.Error()))
		}
	})
	return r
}

// insist repeats a request until it is acknowledged, and reports whether it was.
func (p *person) insist(ctx context.Context, ask func() *client.Request) bool {
	for p.follow(ask()).Wait(ctx) != nil {
		if !sleep(ctx, 300*time.Millisecond) || p.client.Err() != nil {
			return false
		}
	}
	return true
}

// One person in vp8OnlyEvery cannot play VP9, so rooms change codecs as people come and go.
const vp8OnlyEvery = 9
