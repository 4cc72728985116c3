package lead

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func fullAppend(t testing.TB) []byte {
	a := &clusterpb.Append{Room: "räum", Epoch: 1 << 60, Position: 300, Entries: [][]byte{[]byte("a"), {}}, Participants: 15, Version: 2, Ended: true, Essential: true}
	set := 4 // Saving, GuardsDoor and the two fields of the expected size are rare, and are left to the general codec.
	a.ProtoReflect().Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { set++; return true })
	if set != a.ProtoReflect().Descriptor().Fields().Len() {
		t.Fatal("Append has a new field, which the parser must learn to stay fast")
	}
	encoded, err := proto.Marshal(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: a}})
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestParserTakesEveryFieldOfAnAppend(t *testing.T) {
	if new(AppendParser).Parse(fullAppend(t)) == nil {
		t.Error("it was left to the general codec")
	}
}

func FuzzAppendParser(f *testing.F) {
	full := fullAppend(f)
	for _, seed := range [][]byte{full, full[:len(full)-1], append(full, full...), {tagAppend}, {tagAppend, 0}, {tagAppend, 3, tagRoom, 1, 0xff}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var parser AppendParser
		parser.Parse(full) // Nothing of this may be left over.
		got, want := parser.Parse(encoded), &clusterpb.ToStore{}
		if err := proto.Unmarshal(encoded, want); got != nil && (err != nil || !proto.Equal(got, want)) {
			t.Errorf("parsed %v, not %v (%v)", got, want, err)
		}
	})
}
