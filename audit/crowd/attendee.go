package crowd

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The texts of a meeting, by who may get them.
const (
	public  = "for all but eve"
	private = "for bob"
	unheard = "for nobody"
)

func (m *meeting) text(kind string) []byte { return []byte(m.tag + kind) }

// attendee is somebody in a scripted meeting, who objects to all that is not meant for them.
type attendee struct {
	*client.Client
	m           *meeting
	name, token string
	// held says that nobody has tried to admit this guest.
	held                     atomic.Bool
	messages                 atomic.Int32
	waits, hearsBob, sawMute chan struct{}
}

func (m *meeting) attend(name, signed string) *attendee {
	a := &attendee{m: m, name: name, token: signed, waits: make(chan struct{}, 1), hearsBob: make(chan struct{}, 1), sawMute: make(chan struct{}, 1)}
	first := rand.IntN(len(m.Gateways))
	var err error
	a.Client, err = client.New(client.Config{
		Gateways: slices.Concat(m.Gateways[first:], m.Gateways[:first]), Token: signed,
		Dial: a.dial, OnJoined: a.joined, OnEvent: a.event, OnFrame: a.frame,
		OnLossy:       func(l *signalpb.LossyMessage) { a.read(l.Data) },
		OnWaitingRoom: func() { signal(a.waits) },
		OnGuests: func(guests []*signalpb.Guest) {
			if name != "ada" && len(guests) > 0 {
				m.breach("%s was shown the guests", name)
			}
		},
	})
	if err != nil {
		panic(err) // The configuration is fixed.
	}
	m.attendees = append(m.attendees, a)
	return a
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (a *attendee) joined(_ uint32, roster *signalpb.Roster) {
	if a.held.Load() || slices.ContainsFunc(roster.Participants, func(p *signalpb.Participant) bool { return p.Identity == "rex" }) {
		a.m.breach("%s was shown {%v}", a.name, roster)
	}
}

func (a *attendee) event(e *signalpb.Event) {
	switch {
	case e.GetMessage() != nil:
		a.messages.Add(1)
		a.read(e.GetMessage().Data)
	case e.GetBarred() != nil && a.name == "ada":
		a.m.barredAbsent.Store(true)
	case e.GetMuted() != nil && a.name == "ada":
		a.m.silenced.CompareAndSwap(0, int64(a.m.Recorder.Now()))
		signal(a.sawMute)
	case e.GetJoined().GetIdentity() == "rex" && a.name != "rex", e.GetGuest() != nil && a.name != "ada":
		a.m.breach("%s was shown {%v}", a.name, e)
	}
}

func (a *attendee) read(text []byte) {
	meant := bytes.Equal(text, a.m.text(public)) && a.name != "eve" || bytes.Equal(text, a.m.text(private)) && (a.name == "bob" || a.name == "ada")
	if !meant {
		a.m.breach("%s was sent %q", a.name, text)
	}
}

func (a *attendee) frame(f *client.Frame) {
	captured, silenced := record.ParseStamp(f.Data).Captured, record.Time(a.m.silenced.Load())
	if a.name == "eve" || a.name == "ada" && silenced != 0 && captured > silenced {
		a.m.breach("%s heard what bob said at %v, who was muted at %v", a.name, captured, silenced)
	}
	signal(a.hearsBob)
}

func (a *attendee) dial(ctx context.Context, url string) (client.Conn, error) {
	conn, err := client.DialWebSocket(ctx, url, direct)
	if err != nil || a.name != "bob" {
		return conn, err
	}
	return deafConn{conn}, nil
}

// deafConn keeps its client from hearing of mutes and grants, so that only the worker enforces them.
type deafConn struct{ client.Conn }

func (c deafConn) Read() ([]byte, error) {
	raw, err := c.Conn.Read()
	var m signalpb.ServerMessage
	if err != nil || proto.Unmarshal(raw, &m) != nil || m.GetFeed() == nil {
		return raw, err
	}
	m.GetFeed().Events = slices.DeleteFunc(m.GetFeed().Events, func(e *signalpb.Event) bool { return e.GetMuted() != nil || e.GetGranted() != nil })
	return proto.Marshal(&m)
}
