package seeded

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/logpb"
)

// nominationTimeout is how long a client waits for the nomination of a standby that it knows to have taken over.
const nominationTimeout = 150 * ms

// controlledICE is the ICE agent of a client that lets workers choose its path. Like Chromium's,
// it knows nothing of epochs, and sends to whichever worker has nominated with the highest value.
// It forgets no pair, so every worker that it has ever checked may try that.
type controlledICE struct {
	t *simTransport
	// workers and own are the credentials of the last ICE restart, and generation counts those.
	workers, own ice.Credentials
	generation   uint32
	// passwords has its own of every generation.
	passwords []string
	// pairs are those that it checks.
	pairs []*checkedPair
	// standbys are those that it has been told of, the first before the second.
	standbys []netip.AddrPort
	highest  uint32
	// restartAt is when it gives up on a nomination, or 0.
	restartAt time.Duration
	// confirms has it take changed SSRCs from a nomination, as the Go client does and no browser can.
	confirms bool
	// confirmation is that of the last posted route which asked for one.
	confirmation *ice.Confirmation
}

type checkedPair struct {
	worker   netip.AddrPort
	answered bool
	checked  time.Duration
}

// moved takes the route of a new owner.
func (a *controlledICE) moved() {
	t := a.t
	place := slices.Index(a.standbys, t.checking)
	t.answered = t.target == t.checking && place >= 0
	if place >= 0 {
		a.standbys, a.restartAt = a.standbys[place+1:], t.c.w.Now+nominationTimeout
	} else {
		a.restart()
	}
}

func (a *controlledICE) restart() {
	t := a.t
	a.generation++
	if a.generation > 1 {
		t.c.w.Seen[iceRestarts]++
	}
	a.workers = ice.Credentials{Ufrag: t.route.IceUfrag, Password: t.route.IcePassword}
	a.own = ice.Credentials{Ufrag: fmt.Sprint("sim", a.generation), Password: fmt.Sprintf("%024d", t.c.w.random.Uint64())}
	a.passwords = append(a.passwords, a.own.Password)
	a.pairs, a.standbys, a.restartAt = []*checkedPair{{worker: t.checking}}, nil, 0
	a.check(a.pairs[0])
}

const iceRestarts = "ICE restarts of controlled clients"

func (a *controlledICE) tick() {
	t, now := a.t, a.t.c.w.Now
	if a.restartAt != 0 && now > a.restartAt && !t.answered {
		a.restart()
	}
	if named := a.named(); len(named) > 0 && t.answered && t.keyed && !slices.Equal(named, a.standbys) {
		a.standbys = named
		// A former owner stands by only for checks that name a later epoch than its own.
		a.workers = ice.Credentials{Ufrag: t.route.IceUfrag, Password: t.route.IcePassword}
		a.pairs = []*checkedPair{{worker: t.checking, answered: true, checked: now}}
		for _, standby := range named {
			a.pairs = append(a.pairs, &checkedPair{worker: standby})
		}
	}
	for _, p := range a.pairs {
		if !p.answered || !t.answered && p.worker == t.checking && a.restartAt == 0 || now-p.checked > 2500*ms {
			a.check(p)
		}
	}
}

// named returns the standbys of the newest route. A seeded worker has one address.
func (a *controlledICE) named() []netip.AddrPort {
	return ice.ParseAddresses(slices.Concat(a.t.route.StandbyAddresses, a.t.route.SecondStandbyAddresses))
}

func (a *controlledICE) check(p *checkedPair) {
	p.checked = a.t.c.w.Now
	delete(a.t.c.w.sockets[p.worker].of.left, a.t) // A worker that has woken may send to a client that it hears from afresh.
	a.t.send(p.worker, orPanic(stun.Build(stun.BindingRequest, stun.NewTransactionIDSetter([stun.TransactionIDSize]byte{}),
		stun.NewUsername(ice.ControlledUfrag(a.workers, a.own, ice.Suffix{Generation: a.generation, Confirmation: a.confirmation})+":"+a.own.Ufrag), stun.NewShortTermIntegrity(a.workers.Password))).Raw)
}

func (a *controlledICE) receive(from netip.AddrPort, m *stun.Message) {
	t := a.t
	if m.Type != stun.BindingRequest {
		for _, p := range a.pairs {
			p.answered = p.answered || p.worker == from && stun.NewShortTermIntegrity(a.workers.Password).Check(m) == nil
		}
		return
	}
	i := slices.IndexFunc(a.passwords, func(password string) bool { return stun.NewShortTermIntegrity(password).Check(m) == nil })
	t.c.w.Require(i >= 0, "P6", "a check to %s is not under its password", t.c.name)
	if i < 0 {
		return
	}
	if m.Contains(ice.AttrTakenOver) {
		t.c.w.Seen[takeoversAnnounced]++
	}
	answer := []stun.Setter{m, stun.BindingSuccess}
	if ssrcsChanged, found := m.Attributes.Get(ice.AttrSSRCs); found && a.confirms {
		answer = append(answer, ice.Confirm{SSRCs: ice.ParseSSRCs(ssrcsChanged.Value), Sequence: t.announced})
		for _, ssrc := range ice.ParseSSRCs(ssrcsChanged.Value) {
			t.told[ssrc] = true
		}
	}
	t.send(from, orPanic(stun.Build(append(answer, stun.NewShortTermIntegrity(a.passwords[i]))...)).Raw)
	if sw := t.c.w.sockets[from].of; sw.shards.Available(0) {
		delete(sw.left, t) // It hears from the client afresh, and the store is about to revoke its claim.
	}
	if value := nominationIn(m); value > a.highest {
		moved, standsBy := from != t.target, slices.Contains(a.standbys, from)
		a.highest, t.target, t.answered = value, from, from == t.checking || standsBy
		if moved {
			t.c.w.reach(clientMoved, t.c.room.name)
		}
		if moved && standsBy {
			t.c.w.Seen[movesWithoutSignalling]++
		}
	}
}

const (
	movesWithoutSignalling = "clients that moved before they were told"
	takeoversAnnounced     = "checks that told of a takeover"
)

// nominationIn returns the value of a nomination, or 0 for any other message.
func nominationIn(m *stun.Message) uint32 {
	if value, err := m.Get(ice.AttrNomination); err == nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

// auditSTUN checks a message that a worker sends, delivered or not. Only an owner that has begun to
// forward may nominate, and none of its nominations may rank as high as one of a later owner's.
func (t *simTransport) auditSTUN(from *Worker, m *stun.Message) {
	w, r, value := t.c.w, t.c.room, nominationIn(m)
	w.Require(t.controlled != nil || m.Type != stun.BindingRequest, "P6", "%s checks %s, which takes it for ICE-lite", from.Name, t.c.name)
	if value == 0 {
		w.Require(!m.Contains(stun.AttrUseCandidate), "P3", "%s nominates %s without a value", from.Name, t.c.name)
		return
	}
	epoch := binary.BigEndian.Uint64(orPanic(m.Get(ice.AttrEpoch)))
	claimed := slices.ContainsFunc(r.claims, func(c *logpb.Claim) bool { return c.Epoch == epoch && c.Owner.Id == from.ID })
	w.Require(claimed, "P3", "%s nominates %s for epoch %d, which is not its own", from.Name, t.c.name, uint32(epoch))
	o := from.Owner(r.name, epoch)
	w.Require(o == nil || o.Phase() != owner.Starting, "P6", "%s nominates %s before it has the handoff state", from.Name, t.c.name)
	if !t.keyed {
		return // If the room moves now, the client makes another transport.
	}
	for _, other := range t.nominations {
		inOrder := other.epoch == epoch || cmp.Compare(other.epoch, epoch) == cmp.Compare(other.value, value)
		w.Require(inOrder, "P3", "%s is nominated with %d in epoch %d, and with %d in epoch %d", t.c.name, other.value, uint32(other.epoch), value, uint32(epoch))
	}
	t.nominations = slices.Compact(append(t.nominations, nomination{epoch, value}))
}

type nomination struct {
	epoch uint64
	value uint32
}
