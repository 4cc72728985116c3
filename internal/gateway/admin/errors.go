package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Error is a failed call.
type Error struct {
	Status        int
	Code, Message string
	// RetryAfter is set if the same call may succeed later.
	RetryAfter time.Duration
	// FirstTried is set by a Client whose call has a key and is undecided.
	FirstTried string
}

func (e *Error) Error() string { return e.Message }

// The errors that Config.Command may return, besides those of the store.
var (
	ErrNoRoom  = &Error{Status: http.StatusNotFound, Code: "not_found", Message: "there is no such room"}
	ErrPending = &Error{Status: http.StatusGatewayTimeout, Code: "pending", Message: "the change is undecided, and may still take effect"}
)

var statuses = map[signalpb.Error_Code]int{
	signalpb.Error_CODE_UNAUTHENTICATED: http.StatusUnauthorized,
	signalpb.Error_CODE_FORBIDDEN:       http.StatusForbidden,
	signalpb.Error_CODE_NOT_FOUND:       http.StatusNotFound,
	signalpb.Error_CODE_GONE:            http.StatusNotFound,
	signalpb.Error_CODE_CONFLICT:        http.StatusConflict,
	signalpb.Error_CODE_LIMIT:           http.StatusRequestEntityTooLarge,
	signalpb.Error_CODE_UNAVAILABLE:     http.StatusServiceUnavailable,
	signalpb.Error_CODE_FULL:            http.StatusServiceUnavailable,
}

func refusal(code signalpb.Error_Code, format string, args ...any) *Error {
	failed := &Error{Status: cmp.Or(statuses[code], http.StatusBadRequest), Code: enum.Word(code), Message: fmt.Sprintf(format, args...)}
	if failed.Status == http.StatusServiceUnavailable {
		failed.RetryAfter = time.Second
	}
	return failed
}

func busy(message string, wait time.Duration) *Error {
	return &Error{Status: http.StatusTooManyRequests, Code: "busy", Message: message, RetryAfter: wait}
}

// pending is the error of a call that failed after it had some effect, when any other status would say that it had none.
func pending(what string, cause error) *Error {
	return &Error{Status: ErrPending.Status, Code: ErrPending.Code, Message: fmt.Sprintf("%s: %v", what, cause)}
}

func explain(err error) *Error {
	switch failed, ok := errors.AsType[*Error](err); {
	case ok:
		return failed
	case errors.Is(err, shards.ErrUnavailable):
		return refusal(signalpb.Error_CODE_UNAVAILABLE, "%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return refusal(signalpb.Error_CODE_UNAVAILABLE, "the store did not answer within %v", callTimeout)
	}
	return &Error{Status: http.StatusInternalServerError, Code: "internal", Message: err.Error()}
}
