package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestWithoutTheGrantACallCanLogOnlyAMark(t *testing.T) {
	s := roomOfFollowers(Version)
	_, _ = joinWith(s, "cy", func(t *signalpb.Transport) { t.GatewayDtls = true })
	ask(s, admin, parse(`grants{participant:3 message:false}`))
	for text, taken := range map[string]bool{`to:3 mark:1`: true, `to:3 mark:1 data:"x"`: false, `to:1 mark:1`: false, `mark:1`: false, `to:3`: false} {
		if why := s.Request(3, 1, parse(`message{`+text+`}`)).GetEvent().GetRejected(); (why == nil) != taken {
			t.Errorf("{%s} is answered with %v", text, why)
		}
	}
}
