// Package whip serves WHIP (RFC 9725) and WHEP (draft-ietf-wish-whep).
//
// A POST joins the token's room and answers the offer. After that the gateway keeps nothing: the room's owner
// follows the participant's presence and chooses what a player is shown, and a relay follows the owner.
// All that a later request needs is in the session's URL.
package whip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/bearer"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/refusedjoins"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const (
	sdpType = "application/sdp"
	// maxBody is ten times a browser's offer.
	maxBody = 64 << 10
	// joinTimeout is mostly for the waiting room. It is within the minute that proxies allow a response.
	joinTimeout = 45 * time.Second
	// changeTimeout outlasts a handoff.
	changeTimeout = 10 * time.Second
)

// Config is the rest of the gateway.
type Config struct {
	Verify func(signed string) (token.Claims, error)
	Opener func(*http.Request) delegate.Opener
}

// endpoint serves one of the two protocols.
type endpoint struct {
	Config
	name string
	// negotiate accepts the sections of an offer, and completes its transport.
	negotiate func(*sdp.Offer, token.Grants, *http.Request) ([]*signalpb.Track, error)
	refused   *refusedjoins.Tally
}

// Register adds /v1/whip and /v1/whep.
func Register(mux *http.ServeMux, cfg Config) {
	for _, e := range []*endpoint{{name: "whip", negotiate: ingest}, {name: "whep", negotiate: play}} {
		e.Config, e.refused = cfg, refusedjoins.New(refusedjoins.Protocol(e.name))
		mux.Handle("/v1/"+e.name, serve(methods{http.MethodPost: e.post}))
		mux.Handle("/v1/"+e.name+"/{session...}", serve(methods{http.MethodPatch: e.patch, http.MethodDelete: e.delete}))
	}
}

func (e *endpoint) post(w http.ResponseWriter, r *http.Request) error {
	signed := bearer.Token(r)
	claims, err := e.authenticate(signed)
	if err == nil {
		err = e.answer(w, r, signed, claims)
	}
	// Most encoders show only the status, so the log is where their users find the cause.
	if err != nil && e.refused.Add(codeOf(err)) {
		slog.Warn("offer refused", "protocol", e.name, "room", claims.Room, "identity", claims.Identity, "status", explain(err).status, "why", explain(err).message)
	}
	return err
}

func (e *endpoint) authenticate(signed string) (token.Claims, error) {
	if signed == "" {
		return token.Claims{}, refuse(http.StatusUnauthorized, `send an access token as "Authorization: Bearer TOKEN"`)
	}
	claims, err := e.Verify(signed)
	if err != nil {
		return token.Claims{}, refuse(http.StatusUnauthorized, "%v", err)
	}
	return claims, nil
}

func (e *endpoint) answer(w http.ResponseWriter, r *http.Request, signed string, claims token.Claims) error {
	body, err := readBody(w, r, sdpType)
	if err != nil {
		return err
	}
	offer, err := sdp.ParseOffer(body, sdp.OneCodec)
	if err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	tracks, err := e.negotiate(offer, claims.Grants, r)
	if err != nil {
		return err
	}
	overTCP, err := choice(r.URL.Query(), "transport", transportChoices)
	if err != nil {
		return err
	}
	transport := offer.Transport()
	transport.Unsignalled, transport.Relayed = true, true
	ctx, cancel := context.WithTimeout(r.Context(), joinTimeout)
	defer cancel()
	d, err := delegate.Join(ctx, e.Opener(r), &signalpb.Join{Token: signed, Transport: transport, Tracks: tracks})
	if refused, ok := errors.AsType[*delegate.RefusedError](err); ok && refused.Why.GetCode() == room.NoRelay().Code {
		return errNoRelay
	} else if err != nil {
		return err
	}
	d.Close()

	route, session := d.Route(), newSession(d.Resumption(), offer.Ufrag)
	assignSlots(offer, route)
	for _, server := range route.GetIceServers() {
		for _, address := range server.GetUrls() {
			w.Header().Add("Link", fmt.Sprintf(`<%s>; rel="ice-server"; username=%q; credential=%q; credential-type="password"`, address, server.GetUsername(), server.GetCredential()))
		}
	}
	w.Header().Set("Location", e.location(session, offer))
	w.Header().Set("ETag", session.entityTag())
	w.Header().Set("Accept-Patch", fragmentType)
	w.Header().Set("Content-Type", sdpType)
	answer := offer.Answer(endpointOf(route, overTCP))
	w.Header().Set("Content-Length", fmt.Sprint(len(answer)))
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, answer) // If it is lost, no media comes, and the participant times out.
	return nil
}

var errNoRelay = refuse(http.StatusNotImplemented, "%s", room.NoRelay().Message)

// endpointOf leaves the worker's own addresses out, since a client that chose one would not outlive that worker.
// Nor does it list both protocols: pion keeps whichever answers first, and a TCP connection ends with its relay.
func endpointOf(route *signalpb.Route, overTCP bool) sdp.Endpoint {
	at := sdp.Endpoint{Ufrag: route.GetIceUfrag(), Password: route.GetIcePassword(), Fingerprint: route.GetFingerprint()}
	for _, text := range route.GetRelayAddresses() {
		if address, err := netip.ParseAddrPort(text); err == nil {
			at.UDP = append(at.UDP, address)
		}
	}
	if overTCP {
		at.UDP, at.TCP = nil, at.UDP
	}
	return at
}

func readBody(w http.ResponseWriter, r *http.Request, mediaType string) (string, error) {
	if stated, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); stated != mediaType {
		return "", refuse(http.StatusUnsupportedMediaType, "the Content-Type must be %s", mediaType)
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return "", refuse(http.StatusRequestEntityTooLarge, "the body has more than %d bytes", maxBody)
	} else if err != nil {
		return "", refuse(http.StatusBadRequest, "the body cannot be read: %v", err)
	}
	return string(body), nil
}
