package whip

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// refusal is an answer that names why a request cannot be served.
type refusal struct {
	status  int
	message string
	// retryAfter is in seconds, or 0.
	retryAfter int
}

func (r *refusal) Error() string { return r.message }

func refuse(status int, format string, args ...any) error {
	return &refusal{status: status, message: fmt.Sprintf(format, args...)}
}

// statuses lacks the codes that mean "try again".
var statuses = map[signalpb.Error_Code]int{
	signalpb.Error_CODE_INVALID:         http.StatusUnprocessableEntity,
	signalpb.Error_CODE_UNAUTHENTICATED: http.StatusUnauthorized,
	signalpb.Error_CODE_FORBIDDEN:       http.StatusForbidden,
	signalpb.Error_CODE_NOT_FOUND:       http.StatusNotFound,
	signalpb.Error_CODE_GONE:            http.StatusConflict,
	signalpb.Error_CODE_LIMIT:           http.StatusTooManyRequests,
}

// codeOf returns the code under which a refused offer is counted.
func codeOf(err error) signalpb.Error_Code {
	own, ok := errors.AsType[*refusal](err)
	if !ok {
		return delegate.Code(err)
	}
	for code, status := range statuses {
		if status == own.status {
			return code
		}
	}
	return signalpb.Error_CODE_INVALID
}

func explain(err error) *refusal {
	if known, ok := errors.AsType[*refusal](err); ok {
		return known
	}
	if refused, ok := errors.AsType[*delegate.RefusedError](err); ok {
		why := refused.Why
		return &refusal{cmp.Or(statuses[why.GetCode()], http.StatusServiceUnavailable), why.GetMessage(), int(why.GetRetryAfterMs()+999) / 1000}
	}
	if errors.Is(err, delegate.ErrNotAdmitted) {
		return &refusal{status: http.StatusForbidden, message: err.Error()}
	}
	return &refusal{http.StatusGatewayTimeout, "the room has not answered in time", 1}
}

// methods are a URL's handlers. One that returns an error has written nothing.
type methods map[string]func(http.ResponseWriter, *http.Request) error

// serve adds the methods that every URL has. Any origin may call, since no cookie counts here.
func serve(own methods) http.HandlerFunc {
	allowed := strings.Join(append(slices.Sorted(maps.Keys(own)), http.MethodGet, http.MethodHead, http.MethodOptions), ", ")
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Location, ETag, Link, Accept-Patch, Accept-Post, Retry-After")
		var err error
		switch handle := own[r.Method]; {
		case handle != nil:
			err = handle(w, r)
		case r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions:
			header.Set("Access-Control-Allow-Methods", allowed)
			header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
			header.Set("Access-Control-Max-Age", "7200")
			if own[http.MethodPost] != nil {
				header.Set("Accept-Post", sdpType)
				header.Set("Content-Type", sdpType) // Players recognise an endpoint by this.
			}
		default:
			header.Set("Allow", allowed)
			err = refuse(http.StatusMethodNotAllowed, "this URL takes %s. Offers go to exactly /v1/whip or /v1/whep, and the token names the room", allowed)
		}
		if err != nil {
			explain(err).write(w)
		}
	}
}

func (r *refusal) write(w http.ResponseWriter) {
	if r.status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	if r.retryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(r.retryAfter))
	}
	http.Error(w, r.message, r.status)
}
