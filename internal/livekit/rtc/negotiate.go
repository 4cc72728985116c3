package rtc

import (
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// negotiationTicks is how long a client has for its part of a negotiation.
	negotiationTicks = 15
	// resumedPathWait is a long round trip.
	resumedPathWait = 400 * time.Millisecond
	// answerRest is how long the Rust SDK may take to apply an answer. If it is asked for an offer just as it finishes, it never makes one again.
	answerRest = 200 * time.Millisecond
)

// negotiator exchanges descriptions with the client. With one peer connection only the
// client offers, when it is asked to. On a second one, only the server does.
type negotiator struct {
	*participantSession
	up, down      *connection
	publications  *publications
	subscriptions *subscriptions

	// last stands for the client's last offer, and answer is that one's until it has been sent.
	last   *sdp.Offer
	answer *livekitpb.Description
	// awaited counts the ticks since the client was asked for an offer or an answer, from 1, or is 0.
	awaited int
	// The server has made some offers, with sections of these kinds. due says that it owes another.
	offers uint32
	kinds  []sdp.Kind
	due    bool
	// agreed is the last revision of the subscriptions that needed no negotiation.
	agreed int
	// decoy says that the next offer is to have false ICE credentials, and that another follows it.
	decoy bool
	// resting is until when the client must not be asked for an offer.
	resting time.Time
	// restartBy is until when it may be about to restart ICE. SDKs cannot do that with an offer open, so none is asked for.
	restartBy time.Time
}

// takeOffer reports whether the offer starts ICE anew.
func (n *negotiator) takeOffer(m *livekitpb.Description) (restarts bool) {
	offer, err := sdp.ParseOffer(m.GetSdp(), n.hello.player())
	if err == nil {
		err = offer.Follow(n.last)
	}
	if err != nil {
		n.fail(err)
		return false
	}
	// Firefox refuses new ICE credentials that it has not asked for.
	restarts = n.last == nil || n.last.Ufrag != offer.Ufrag
	if restarts {
		n.up.endpoint, n.restartBy = n.up.present(), time.Time{}
	}
	answer := &livekitpb.Description{Type: "answer", Id: m.GetId()}
	fresh := n.publications.accept(offer)
	if n.up == n.down {
		// A client offers only once it has applied the last answer, unless that was lost and it restarts ICE.
		if !restarts {
			n.subscriptions.told(n.subscriptions.placements)
		}
		answer.TrackSidsByMid, n.awaited = n.subscriptions.place(offer), 0
	}
	n.complete(offer)
	n.up.expect(offer.Transport())
	n.publications.publish(fresh)
	n.last = sdp.Resumed(offer.Transport(), strings.Clone(offer.Ufrag), offer.Earlier())
	n.answer, answer.Sdp = answer, offer.Answer(n.up.endpoint)
	return restarts
}

func (n *negotiator) sendAnswer() {
	if n.answer == nil {
		return
	}
	if n.hello.onRust() && n.up == n.down {
		// A request that comes ahead of the answer is safe, and is heeded once that has been applied.
		if n.down.keyed {
			n.subscriptions.told(1)
			n.begin()
		}
		n.resting = n.now.Add(answerRest)
		n.after(answerRest, func() {})
	}
	n.save()
	n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Answer{Answer: n.answer}})
	n.answer = nil
}

// fail has a client start afresh, unless it has only just done so.
func (n *negotiator) fail(err error) {
	if n.down.keyed {
		n.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, err.Error()))
	}
	n.end(stop(livekitpb.DisconnectReason_JOIN_FAILURE, err.Error()))
}

// complete accepts the sections that carry no track.
func (n *negotiator) complete(offer *sdp.Offer) {
	stated := maxPacket
	// server-sdk-go drops a packet over the stated limit, and reports success. If it sends that, its call ends, which the app sees.
	if n.hello.GetClient().GetSdk() == goSDK {
		stated = math.MaxInt32
	}
	for _, s := range offer.Sections {
		s.CarryData(stated)
		s.Reserve()
	}
}

func (n *negotiator) catchUp() {
	if n.down.keyed {
		n.subscriptions.told(1)
	}
	if n.awaited == 0 && n.answer == nil && n.socket != nil && n.down.renewal != keysDropped && !n.now.Before(n.resting) {
		n.begin()
	}
}

// begin starts a negotiation if the client's sections no longer have the tracks that they should.
func (n *negotiator) begin() {
	n.subscriptions.decide()
	if n.agreed == n.subscriptions.revision && !n.due || n.now.Before(n.restartBy) {
		return
	}
	switch lacking, outdated := n.subscriptions.outdated(); {
	case n.up != n.down && (outdated || n.due || n.offers == 0):
		n.offer(lacking)
	// An answer has no other acknowledgement than the next offer.
	case outdated || n.down.keyed && n.subscriptions.untold():
		wanted := &livekitpb.SectionsWanted{Audio: uint32(lacking[sdp.Audio]), Video: uint32(lacking[sdp.Video])}
		n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_SectionsWanted{SectionsWanted: wanted}})
	default:
		n.agreed = n.subscriptions.revision
		return
	}
	n.awaited = 1
}

func (n *negotiator) offer(lacking map[sdp.Kind]int) {
	if n.offers == 0 {
		n.kinds, n.down.endpoint = []sdp.Kind{sdp.Data}, n.down.present()
	}
	for _, kind := range mediaKinds {
		n.kinds = append(n.kinds, slices.Repeat([]sdp.Kind{kind}, lacking[kind])...)
	}
	offer := sdp.Imagine(n.kinds, uint64(n.offers), n.hello.player())
	at := n.down.endpoint
	if n.decoy {
		at.Ufrag, at.Password = rand.Text(), rand.Text()
	}
	n.offers, n.due, n.decoy = n.offers+1, n.decoy, false
	m := &livekitpb.Description{Type: "offer", Id: n.offers, TrackSidsByMid: n.subscriptions.place(offer)}
	n.complete(offer)
	m.Sdp = offer.Answer(at)
	n.save()
	n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Offer{Offer: m}})
}

func (n *negotiator) takeAnswer(m *livekitpb.Description) {
	if n.offers == 0 || m.GetId() != 0 && m.GetId() != n.offers {
		return
	}
	answer, err := sdp.ParseOffer(m.GetSdp(), n.hello.player())
	if err != nil {
		n.fail(err)
		return
	}
	n.awaited = 0
	n.complete(answer) // That gathers the codecs which the client has taken.
	n.subscriptions.told(n.subscriptions.placements)
	// pion says that it will wait for an ICE-lite peer to begin DTLS, and then begins, as the offer has asked.
	answer.Transport().DtlsPassive = false
	n.down.expect(answer.Transport())
}

// repeat follows a resume. The client restarts ICE by itself where it offers, and elsewhere only if the server's credentials change.
// A transport keeps those for as long as it can. So if the path does not answer, they change to a decoy's and back.
func (n *negotiator) repeat() {
	n.awaited, n.subscriptions.changed = 0, true
	if n.up == n.down {
		n.restartBy = n.now.Add(restartWait)
		n.after(restartWait, func() {})
		return
	}
	present, answers, sock := n.down.present(), n.down.channels.Answers(), n.socket
	restarts := present.Ufrag != n.down.endpoint.Ufrag
	n.due, n.down.endpoint = true, present
	if restarts || !n.down.keyed {
		return
	}
	n.down.channels.Probe()
	n.after(resumedPathWait, func() {
		if n.socket == sock && n.down.channels.Answers() == answers {
			n.due, n.decoy = true, true
		}
	})
}

func (n *negotiator) tick() {
	n.sendAnswer()
	if n.publications.fallBack() {
		n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_SectionsWanted{SectionsWanted: &livekitpb.SectionsWanted{}}})
	}
	if n.awaited == 0 {
		return
	}
	n.awaited++
	if n.awaited > negotiationTicks {
		n.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the client does not negotiate"))
	}
}
