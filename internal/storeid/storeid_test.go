package storeid

import "testing"

func TestAnIDSurvivesBeingWrittenDown(t *testing.T) {
	for _, id := range []ID{1, 1<<64 - 1, New()} {
		if got, err := Parse(id.String()); got != id || err != nil {
			t.Errorf("%s came back as %s, %v", id, got, err)
		}
	}
}

func TestAMistypedIDIsRefused(t *testing.T) {
	for _, text := range []string{"", "123456789abcdef", "123456789abcdef01", "0000000000000000", "123456789abcdefg", "0x23456789abcdef", "+23456789abcdef0"} {
		if id, err := Parse(text); err == nil {
			t.Errorf("%q was read as %s", text, id)
		}
	}
}
