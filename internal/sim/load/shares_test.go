package load

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestVP9HasTheRatesThatTheBrowserSDKGivesIt(t *testing.T) {
	source, err := os.ReadFile("../../../sdk/js/src/codecs.ts")
	if err != nil {
		t.Fatal(err)
	}
	if want := fmt.Sprintf("vp9: [%v, %v, %v]", vp9Shares[0], vp9Shares[1], vp9Shares[2]); !strings.Contains(string(source), want) {
		t.Errorf("the SDK's shares are not %s", want)
	}
}
