package client

import (
	"errors"
	"strings"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

var (
	// ErrClosed follows Close.
	ErrClosed = errors.New("client closed")
	// ErrLeft follows the participant's own Leave.
	ErrLeft = errors.New("left the room")
	// ErrRemoved follows a moderator's or the admin API's removal. Like the next
	// four, it is wrapped in an *Error with CODE_GONE.
	ErrRemoved = errors.New("removed")
	// ErrReplaced follows another join under the same identity.
	ErrReplaced = errors.New("replaced")
	// ErrTimedOut follows too long an absence, if the server did not invite the client to join again.
	ErrTimedOut = errors.New("timed out")
	// ErrRoomEnded follows the end of the meeting.
	ErrRoomEnded = errors.New("the room ended")
	// ErrLost means that the service has no record of the participant. Its store was restored from
	// old disks, or the meeting ended long ago. The application decides whether to join afresh.
	ErrLost = errors.New("the service has no record of the participant")
	// ErrUnreachable means that signalling works but UDP to the worker does not.
	ErrUnreachable = errors.New("the room's worker does not answer over UDP")
	// ErrUndecided means that the session ended before a request, or the join, was decided.
	// It may or may not have taken effect.
	ErrUndecided = errors.New("the session ended before the request was decided")
)

// Error is a refusal from the service, or its reason for ending a session.
type Error struct {
	Code       signalpb.Error_Code
	Message    string
	RetryAfter time.Duration

	reason error
}

func gone(reason error) *Error {
	return &Error{Code: signalpb.Error_CODE_GONE, Message: reason.Error(), reason: reason}
}

// Unwrap returns why the call ended, if the service said so. It is ErrUndecided if an earlier try of a refused join may yet get in.
func (e *Error) Unwrap() error { return e.reason }

func errorOf(e *signalpb.Error) *Error {
	err := &Error{Code: e.GetCode(), Message: e.GetMessage(), RetryAfter: time.Duration(e.GetRetryAfterMs()) * time.Millisecond}
	switch {
	case e.GetLost():
		err.reason = ErrLost
	case e.GetEnded():
		err.reason = ErrRoomEnded
	case e.GetReplaced():
		err.reason = ErrReplaced
	case e.GetUndecided():
		err.reason = ErrUndecided
	}
	return err
}

func (e *Error) Error() string {
	return strings.ToLower(strings.TrimPrefix(e.Code.String(), "CODE_")) + ": " + e.Message
}

// Temporary reports whether the same request may succeed later.
func (e *Error) Temporary() bool {
	return e.Code == signalpb.Error_CODE_UNAVAILABLE || e.Code == signalpb.Error_CODE_FULL || e.RetryAfter > 0
}
