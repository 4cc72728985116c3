package gateway

import (
	"cmp"
	"errors"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/untrusted"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxJoin bounds a decoded join without its token. The gateway keeps that for as long as the join waits.
const maxJoin = 32 << 10

// decode reads a client's message, or says why its connection must end.
func decode(encoded []byte) (*signalpb.ClientMessage, *signalpb.Error) {
	m := new(signalpb.ClientMessage)
	if err := untrusted.Unmarshal(encoded, m); errors.Is(err, untrusted.ErrTooManyParts) {
		return nil, session.Failure(signalpb.Error_CODE_LIMIT, "%v", err)
	} else if err != nil {
		return nil, session.Failure(signalpb.Error_CODE_INVALID, "each message must be one ClientMessage")
	}
	if join := cmp.Or(m.GetJoin(), m.GetWithdrawal()); join != nil && untrusted.Size(encoded, m)-len(join.GetToken())-len(join.GetPass()) > maxJoin {
		return nil, session.Failure(signalpb.Error_CODE_LIMIT, "a Join may take %d bytes of memory at most, apart from its token", maxJoin)
	}
	if request := m.GetRequest(); request.GetNewChange() != nil {
		request.Change, request.NewChange = request.NewChange, nil
	}
	// Only a gateway's own calls may say these.
	if message := m.GetRequest().GetChange().GetMessage(); message != nil {
		message.Sequence, message.SpeaksFor, message.Mark = 0, "", 0
	}
	return m, nil
}
