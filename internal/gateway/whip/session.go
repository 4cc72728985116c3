package whip

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	fragmentType = "application/trickle-ice-sdpfrag"
	// otherUfrags is the URL's parameter for the checksums of an offer's further ICE usernames.
	otherUfrags = "ufrag"
)

var errNoSession = refuse(http.StatusNotFound, "there is no such session")

// session is what a session's URL holds. A stream can outlast its token and every key, so the URL depends on neither.
// URLs end up in logs, but this one allows only her leave, since its secret is [delegate.Reserved].
type session struct {
	resume *signalpb.Resume
	// ufrag is a checksum of the client's, which tells an ICE restart from trickled candidates.
	ufrag uint32
}

func newSession(resume *signalpb.Resume, ufrag string) session {
	return session{resume, crc32.ChecksumIEEE([]byte(ufrag))}
}

// began reports whether the session's offer had an ICE username.
func (s session) began(ufrag string, location *url.URL) bool {
	sum := newSession(nil, ufrag).ufrag
	return sum == s.ufrag || slices.Contains(location.Query()[otherUfrags], fmt.Sprint(sum))
}

func (s session) entityTag() string { return fmt.Sprintf(`"%08x"`, s.ufrag) }

// mark begins a session, and names its protocol.
func (e *endpoint) mark() []byte { return []byte("\x00" + e.name) }

func (e *endpoint) location(s session, offer *sdp.Offer) string {
	// Its only text is a room's name that has been checked.
	plain, _ := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, s.ufrag), s.resume)
	encoded := append(e.mark(), plain...)
	query := url.Values{}
	for _, ufrag := range offer.OtherUfrags {
		query.Add(otherUfrags, fmt.Sprint(newSession(nil, ufrag).ufrag))
	}
	return (&url.URL{Path: "/v1/" + e.name + "/" + base64.RawURLEncoding.EncodeToString(encoded), RawQuery: query.Encode()}).String()
}

func (e *endpoint) open(r *http.Request) (session, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(r.PathValue("session"))
	if err != nil {
		return session{}, errNoSession
	}
	resume := new(signalpb.Resume)
	plain, marked := bytes.CutPrefix(encoded, e.mark())
	if !marked || len(plain) < crc32.Size || proto.Unmarshal(plain[crc32.Size:], resume) != nil {
		return session{}, errNoSession
	}
	return session{resume, binary.BigEndian.Uint32(plain)}, nil
}

// patch takes trickled candidates, for which an ICE-lite server has no use, and refuses an ICE restart (RFC 9725 section 4.3).
func (e *endpoint) patch(w http.ResponseWriter, r *http.Request) error {
	s, err := e.open(r)
	if err != nil {
		return err
	}
	body, err := readBody(w, r, fragmentType)
	if err != nil {
		return err
	}
	ufrag, err := sdp.FragmentUfrag(body)
	switch match := r.Header.Get("If-Match"); {
	case err != nil:
		return refuse(http.StatusBadRequest, "%v", err)
	case strings.Trim(match, `"*`) != "" && !strings.Contains(match, s.entityTag()):
		return refuse(http.StatusPreconditionFailed, "If-Match names another ICE session")
	case ufrag != "" && !s.began(ufrag, r.URL):
		return refuse(http.StatusUnprocessableEntity, "ICE restarts are not supported: keep the present credentials, or POST a new offer")
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// delete answers once the participant's leave has committed.
func (e *endpoint) delete(w http.ResponseWriter, r *http.Request) error {
	s, err := e.open(r)
	if err != nil {
		return err
	}
	// A client that is closing may not wait for the answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), changeTimeout)
	defer cancel()
	d, err := delegate.Resume(ctx, e.Opener(r), s.resume)
	if isOver(err) {
		return errNoSession
	} else if err != nil {
		return err
	}
	defer d.Leave()
	if _, err := d.Ask(ctx, &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}); err != nil && !isOver(err) {
		w.WriteHeader(http.StatusAccepted) // The gateway keeps asking, as through a store outage.
	}
	return nil
}

func isOver(err error) bool {
	refused, ok := errors.AsType[*delegate.RefusedError](err)
	return ok && (refused.Why.GetCode() == signalpb.Error_CODE_GONE || refused.Why.GetCode() == signalpb.Error_CODE_REJOIN)
}
