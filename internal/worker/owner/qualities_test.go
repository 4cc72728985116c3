package owner

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestOnlyGoodNewsOfThoseWhoWereUnknownMayWait(t *testing.T) {
	const before = `measured_through: 9 unmeasured: 4 participants {participant: 2 level: LEVEL_FAIR}`
	for after, waits := range map[string]bool{
		`measured_through: 12 unmeasured: [4, 11] participants {participant: 2 level: LEVEL_FAIR}`:                                            true,
		`measured_through: 12 participants {participant: 2 level: LEVEL_FAIR}`:                                                                true,
		`measured_through: 9 unmeasured: [4, 5] participants {participant: 2 level: LEVEL_FAIR}`:                                              false,
		`measured_through: 8 unmeasured: 4 participants {participant: 2 level: LEVEL_FAIR}`:                                                   false,
		`measured_through: 12 unmeasured: 4`:                                                                                                  false,
		`measured_through: 12 unmeasured: 4 participants {participant: 2 level: LEVEL_FAIR} participants {participant: 11 level: LEVEL_POOR}`: false,
	} {
		var told, news signalpb.Qualities
		if prototext.Unmarshal([]byte(before), &told) != nil || prototext.Unmarshal([]byte(after), &news) != nil || onlyMeasures(&told, &news) != waits {
			t.Errorf("for {%s}, want %v", after, waits)
		}
	}
}
