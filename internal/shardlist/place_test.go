package shardlist

import "testing"

func TestAPlaceIsReadAsOperatorsWriteIt(t *testing.T) {
	for text, want := range map[string]Place{"1/1": Only, "2/3": {Shard: 1, Shards: 3}, "64/64": {Shard: 63, Shards: 64}} {
		var got Place
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want || got.String() != text {
			t.Errorf("%s is read as %#v: %v", text, got, err)
		}
	}
	for _, text := range []string{"", "1", "0/1", "3/2", "1/65", "-1/2", "a/b", "1/2/3"} {
		if new(Place).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is taken for a place", text)
		}
	}
}
