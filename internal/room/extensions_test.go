package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestExtensionIDsAbove14AreTaken(t *testing.T) {
	for _, c := range []struct {
		version, mid, orientation uint32
		want                      signalpb.Error_Code
	}{{4, 15, 255, accepted}, {4, 1, 256, invalid}, {5, 15, 255, accepted}} {
		s, described := replay(nil), transport()
		s.Add(Open(c.version))
		described.MidExtension, described.OrientationExtension = c.mid, c.orientation
		_, refusal := s.Admit(secretOf(2), &clusterpb.Admission{Participant: &signalpb.Participant{Identity: "bob"}, Transport: described}, 0)
		join(s, "ada", 1, nil)
		reconnect := ask(s, 1, &signalpb.Change{Kind: &signalpb.Change_Reconnect{Reconnect: described}})
		if refusal.GetCode() != c.want || reconnect != c.want {
			t.Errorf("%+v: a join gets %v, and a reconnect %v", c, refusal, reconnect)
		}
	}
}
