package admin

import (
	"bytes"
	"context"
	"io"
	"net/http"
)

// Local is the Transport of a Client that calls this gateway's own API, in order to serve a request in another protocol.
// Its calls need no token and may do anything to the rooms that have RoomPrefix, so whoever makes them must have checked that request's rights.
type Local struct {
	API http.Handler
	// For is that request. The log of admin calls names its sender, and By as its identity.
	For *http.Request
	By  string
	// RoomPrefix is that of the request's key.
	RoomPrefix string
}

// localCaller is the key of a Local in a request's context, where nobody outside the process can put it.
type localCaller struct{}

// RoundTrip implements http.RoundTripper.
func (l Local) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(context.WithValue(r.Context(), localCaller{}, l))
	r.RemoteAddr, r.Header["X-Forwarded-For"] = l.For.RemoteAddr, l.For.Header["X-Forwarded-For"]
	answer := &localAnswer{response: http.Response{StatusCode: http.StatusOK, Header: http.Header{}}}
	l.API.ServeHTTP(answer, r)
	answer.response.Body = io.NopCloser(&answer.Buffer)
	return &answer.response, nil
}

type localAnswer struct {
	bytes.Buffer
	response http.Response
}

func (a *localAnswer) Header() http.Header    { return a.response.Header }
func (a *localAnswer) WriteHeader(status int) { a.response.StatusCode = status }
