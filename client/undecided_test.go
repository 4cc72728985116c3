package client

import (
	"errors"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestARefusalOfOneTryOfAJoinIsUndecided(t *testing.T) {
	for _, undecided := range []bool{false, true} {
		if err := errorOf(&signalpb.Error{Code: signalpb.Error_CODE_UNAUTHENTICATED, Undecided: undecided}); errors.Is(err, ErrUndecided) != undecided {
			t.Errorf("with undecided set to %v, the error wraps %v", undecided, err.Unwrap())
		}
	}
}
