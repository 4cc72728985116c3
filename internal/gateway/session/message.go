package session

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// retryAfter is the hint that goes with a refusal that may pass.
const retryAfter = time.Second

// Failure returns an error for a client, with a time to retry if trying again can help.
func Failure(code signalpb.Error_Code, format string, args ...any) *signalpb.Error {
	e := &signalpb.Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
	if code == signalpb.Error_CODE_UNAVAILABLE || code == signalpb.Error_CODE_FULL || code == signalpb.Error_CODE_LIMIT {
		e.RetryAfterMs = uint32(retryAfter.Milliseconds())
	}
	return e
}

// NoWorker is the reason for a refusal or a wait while the gateway hears no worker.
const NoWorker = "no media server can be reached"

// Full is the answer to whoever would start a meeting that the store has refused.
// A leader of the last release does not say that it has no worker, so the gateway's own view counts too.
func Full(refusal *clusterpb.Reply, noWorker bool) *signalpb.Error {
	if resource := refusal.GetShortOf(); resource != "" {
		return room.StoreShort(resource)
	}
	if noWorker || refusal.GetNoWorker() {
		return Failure(signalpb.Error_CODE_UNAVAILABLE, NoWorker)
	}
	return Failure(signalpb.Error_CODE_FULL, "the cluster has no room for another meeting")
}

// Goodbye returns the last message of a connection, or nil if there is no reason to give.
func Goodbye(reason *signalpb.Error) *signalpb.ServerMessage {
	if reason == nil {
		return nil
	}
	return &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: reason}}
}

// TurnAway returns the answer to a first message that a gateway has refused by itself. Another gateway
// may well be available, so a join that would try one is passed on, which spares it the wait after a refusal.
func TurnAway(join *signalpb.Join, reason *signalpb.Error) *signalpb.ServerMessage {
	if join.GetProbe() && !join.GetRetry() && reason.GetCode() == signalpb.Error_CODE_UNAVAILABLE {
		return tryElsewhere
	}
	return Goodbye(reason)
}

// Encode marshals a message. That fails only for text that is not UTF-8, and all text in
// a gateway has been through a decoder that rules that out.
func Encode(m proto.Message) []byte {
	encoded, _ := proto.Marshal(m)
	return encoded
}
