package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"time"
)

const (
	// A try has requestTimeout for each sign of life, and the time that its own bytes take at slowestRate a second.
	requestTimeout, slowestRate = 15 * time.Second, 256 << 10
	// A request is repeated for briefly, or under Insist for atLength. S3 takes a signature for 15 minutes.
	briefly, atLength        = 2 * time.Second, 5 * time.Minute
	firstPause, longestPause = 20 * time.Millisecond, 2 * time.Second
)

var (
	errNoAnswer = errors.New("the bucket did not answer in time")
	errNotS3    = errors.New("the answer is a 404 that does not come from S3, as from a proxy that has no route to the bucket")
)

type insistKey struct{}

// Insist returns a context for work of many requests, which must not begin again because one of them has failed.
// Each request to a bucket is then repeated for minutes. Once one has failed for some seconds, tell is given its errors.
func Insist(ctx context.Context, tell func(error)) context.Context {
	return context.WithValue(ctx, insistKey{}, tell)
}

// retrier repeats each request that fails for a passing reason, as S3 asks of its clients. It holds
// both bodies in memory, so that it also repeats a request whose answer breaks off or stands still.
type retrier struct{ next http.RoundTripper }

func (r retrier) RoundTrip(request *http.Request) (*http.Response, error) {
	var body bytes.Buffer
	if request.Body != nil {
		body.Grow(int(max(request.ContentLength, 0)) + bytes.MinRead)
		_, err := body.ReadFrom(request.Body)
		_ = request.Body.Close()
		if err != nil {
			return nil, err
		}
	}
	tell, insisting := request.Context().Value(insistKey{}).(func(error))
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		answer, trouble := r.try(request, body.Bytes())
		waited := time.Since(began)
		tired := waited > atLength || waited > briefly && !insisting
		switch {
		case answer != nil && (trouble == nil || tired):
			return answer, nil
		case tired || request.Context().Err() != nil:
			return nil, trouble
		case waited > briefly:
			tell(trouble)
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-request.Context().Done():
			return nil, trouble
		}
	}
}

// try returns the answer if a whole one came, and an error if the request should be repeated.
func (r retrier) try(request *http.Request, body []byte) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	watchdog := time.AfterFunc(requestTimeout+time.Duration(len(body)/slowestRate)*time.Second, func() { cancel(errNoAnswer) })
	defer watchdog.Stop()
	request = request.Clone(ctx)
	request.Body = http.NoBody
	if len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	answer, err := r.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func(network io.Closer) { _ = network.Close() }(answer.Body)
	var content bytes.Buffer
	if _, err := content.ReadFrom(watched{answer.Body, watchdog}); err != nil {
		return nil, err
	}
	answer.Body = io.NopCloser(&content)
	// The library would take it for a missing object. An answer to HEAD has no body to tell by.
	if answer.StatusCode == http.StatusNotFound && request.Method != http.MethodHead && !bytes.Contains(content.Bytes(), []byte("<Code>")) {
		return nil, errNotS3
	}
	if isPassing(request.Method, answer.StatusCode, content.Bytes()) {
		return answer, fmt.Errorf("the bucket answers %s", answer.Status)
	}
	return answer, nil
}

// watched puts a watchdog off for as long as bytes come.
type watched struct {
	body     io.Reader
	watchdog *time.Timer
}

func (w watched) Read(into []byte) (int, error) {
	w.watchdog.Reset(requestTimeout)
	return w.body.Read(into)
}

var passingCode = regexp.MustCompile(`<Code>(InternalError|SlowDown|ServiceUnavailable|RequestTimeout)</Code>`)

func isPassing(method string, status int, content []byte) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	case http.StatusConflict: // Two conditional writes have met.
		return method == http.MethodPut
	case http.StatusOK: // The end of an upload and a removal of many objects have their errors in the body.
		return method == http.MethodPost && passingCode.Match(content)
	case http.StatusBadRequest:
		return passingCode.Match(content)
	}
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}
