package index

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/logpb"
)

func begun(keys *Keys, settings *logpb.Settings) (*Sender, *logpb.Progress) {
	log := &logpb.Progress{Slots: Initial(settings, 1, 0)}
	s := NewSender(keys.Derive(), settings, log.Slots, 0)
	s.Begin(log.Slots)
	return s, log
}

func emptyRTP() []byte { return append([]byte{0x80, 96}, make([]byte, 10)...) }

// These are RFC 7714's AES-128 vectors from sections 16 and 17, as transcribed
// in pion/srtp's tests. They give session keys, so they leave out the derivation.
func TestRFC7714Vectors(t *testing.T) {
	bytesOf := func(text string) []byte { return must(hex.DecodeString(text)) }
	keyed := session{
		aead: must(cipher.NewGCM(must(aes.NewCipher(bytesOf("000102030405060708090a0b0c0d0e0f"))))),
		salt: [saltSize]byte([]byte("Quid pro quo")),
	}
	sender, receiver := &Sender{rtp: keyed, rtcp: keyed}, &Receiver{rtp: keyed, rtcp: keyed}

	plain := append(bytesOf("8040f17b8041f8d35501a0b2"), "Gallia est omnis divisa in partes tres"...)
	want := bytesOf("8040f17b8041f8d35501a0b2f24de3a3fb34de6cacba861c9d7e4bcabe633bd50d294e6f42a5f47a51c7d19b36de3adf8833899d7f27beb16a9152cf765ee4390cce")
	stream := Stream{slot: &Slot{sender: sender, ssrc: 0x5501a0b2}, ceiling: rtpLimit, known: 0xf17b}
	if got := stream.Seal(0xf17b, bytes.Clone(plain)); !bytes.Equal(got, want) {
		t.Errorf("SRTP is %x", got)
	}
	if got, _, _ := receiver.Open(nil, want, &Source{}); !bytes.Equal(got, plain[12:]) {
		t.Errorf("SRTP opens as %x", got)
	}

	plain = bytesOf("81c8000d4d6172734e5450314e545032525450200000042a0000e9304c756e61deadbeefdeadbeefdeadbeefdeadbeefdeadbeef")
	want = bytesOf("81c8000d4d61727363e94885dcdab67ca727d7662f6b7e997ff5c0f76c06f32dc676a5f1730d6fda4ce09b4686303ded0bb9275bc84aa45896cf4d2fc5abf87245d9eade800005d4")
	slot := Slot{sender: sender, ssrc: 0x4d617273}
	slot.streams[kindRTCP] = Stream{kind: kindRTCP, window: startingAt(0x5d4), ceiling: rtcpLimit}
	if got := slot.SealRTCP(bytes.Clone(plain)); !bytes.Equal(got, want) {
		t.Errorf("SRTCP is %x", got)
	}
	if got := receiver.OpenRTCP(nil, want); !bytes.Equal(got, plain) {
		t.Errorf("SRTCP opens as %x", got)
	}
}

// The histories would also pass if nothing could ever be sent.
func TestEveryIndexOfABlockCanBeUsedAndNoOther(t *testing.T) {
	keys, settings := &Keys{1}, DefaultSettings()
	sender, log := begun(keys, settings)
	receiver := pionReceiver(keys)
	for claims := uint32(1); claims < 12; claims++ {
		slot, block := sender.Slot(FirstVideo), log.Slots[FirstVideo].Media
		if slot.SSRC() != InitialSSRC(FirstVideo) || slot.Media().Seal(block.Floor-1, emptyRTP()) != nil {
			t.Fatalf("owner %d rolled, or sends below its floor", claims)
		}
		for index := block.Floor; index < block.Ceiling; index++ {
			if sealed := slot.Media().Seal(index, emptyRTP()); sealed == nil || receiver(false, sealed) == nil {
				t.Fatalf("index %d of %v is of no use", index, block)
			}
		}
		slot.Media().Acknowledge(uint16(block.Ceiling - 1))
		probe := slot.RTX().Next()
		slot.RTX().Seal(probe, emptyRTP())
		slot.RTX().Acknowledge(uint16(probe))
		news := slot.Propose()
		if slot.Media().Seal(block.Ceiling, emptyRTP()) != nil || !slot.Media().Spent() || !slot.Low() {
			t.Fatalf("owner %d goes on past %v before its raise commits", claims, block)
		}
		Raise(log, []*logpb.Slot{proto.CloneOf(news)})
		Advance(settings, log)
		sender = NewSender(keys.Derive(), settings, log.Slots, claims)
		sender.Begin(log.Slots)
	}
}

func TestASenderIsMuteUntilItKnowsWhereToStart(t *testing.T) {
	slots := Initial(DefaultSettings(), 1, 0)
	sender := NewSender(new(Keys).Derive(), DefaultSettings(), slots, 1)
	slot, control := sender.Slot(FirstVideo), sender.Slot(ControlSlot)
	for index := range slots[FirstVideo].Media.Ceiling + 2 {
		if slot.Media().Seal(index, emptyRTP()) != nil || slot.RTX().Seal(index, emptyRTP()) != nil || control.SealRTCP(receiverReport()) != nil {
			t.Fatalf("index %d was used", index)
		}
	}
}

func TestIndexesEndWhereTheirSpaceDoes(t *testing.T) {
	keys := &Keys{2}
	sender, _ := begun(keys, DefaultSettings())
	slot, control := sender.Slot(FirstVideo), sender.Slot(ControlSlot)
	slot.ChangeSSRC()
	control.ChangeSSRC()
	media, rtcp := slot.Media(), &control.streams[kindRTCP]
	media.window, media.known, rtcp.window = startingAt(rtpLimit-1), rtpLimit-2, startingAt(rtcpLimit-1)

	reference, plain := pionContext(keys, serverSide), emptyRTP()
	binary.BigEndian.PutUint16(plain[2:], 0xffff)
	binary.BigEndian.PutUint32(plain[8:], slot.SSRC())
	reference.SetROC(slot.SSRC(), 1<<32-1)
	if !bytes.Equal(media.Seal(rtpLimit-1, emptyRTP()), must(reference.EncryptRTP(nil, plain, nil))) || control.SealRTCP(receiverReport()) == nil {
		t.Error("the last indexes are of no use")
	}
	if media.Seal(rtpLimit, emptyRTP()) != nil || control.SealRTCP(receiverReport()) != nil {
		t.Error("an index wrapped to 0")
	}
}

func TestAnEpochChangesOnlyToItsOwnSSRCs(t *testing.T) {
	log := Initial(DefaultSettings(), 1, 0)
	owners := map[uint32]uint32{}
	for _, claims := range []uint32{0, 1, 2, 1<<20 - 257, 1<<20 - 256, 1<<32 - 1} {
		slot := NewSender(new(Keys).Derive(), DefaultSettings(), log, claims).Slot(FirstVideo)
		for range ssrcsPerEpoch {
			before := slot.SSRC()
			slot.ChangeSSRC()
			if slot.SSRC() == before {
				continue
			}
			if other, taken := owners[slot.SSRC()]; taken || slot.SSRC() < before || slot.SSRC()%2 != 0 {
				t.Fatalf("claim %d rolls from %d to %d (taken by %d: %v)", claims, before, slot.SSRC(), other, taken)
			}
			owners[slot.SSRC()] = claims
		}
	}
}

func TestAWindowGivesEachRecentIndexOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start = 1<<16 - 600
		w, used := startingAt(start), map[uint64]bool{}
		steps := rapid.OneOf(rapid.Int64Range(-4, 4), rapid.Int64Range(-windowSize-2, -windowSize+2), rapid.Int64Range(windowSize-2, windowSize+2), rapid.Int64Range(-2000, 2000))
		for _, step := range rapid.SliceOfN(steps, 0, 200).Draw(t, "steps") {
			index := w.next + uint64(step)
			if want := index >= start && step >= -windowSize && !used[index]; w.free(index) != want {
				t.Fatalf("at %d, index %d should be free: %v", w.next, index, want)
			} else if want {
				w.take(index)
				used[index] = true
			}
			w = importWindow(w.export())
		}
	})
}

func TestAReceiverStillReportsOnceTheControlSlotHasChangedSSRC(t *testing.T) {
	sender, _ := begun(&Keys{}, DefaultSettings())
	sender.NoteReport()
	control := sender.Slot(ControlSlot)
	control.ChangeSSRC()
	if control.SSRC() == InitialSSRC(ControlSlot) || !sender.Reports() {
		t.Errorf("on SSRC %d it is known to report: %v", control.SSRC(), sender.Reports())
	}
}

func TestAddedSlotsThatFindNoSSRCSendNothing(t *testing.T) {
	s, _ := begun(new(Keys), DefaultSettings())
	s.ExportRange()
	s.Grow(2)
	for _, slot := range []*Slot{s.Slot(FirstVideo + 1), s.Slot(FirstVideo + 2)} {
		slot.Commit(slot.Propose())
		if slot.Stale() || slot.Media().Seal(slot.Media().Next(), emptyRTP()) != nil {
			t.Errorf("a slot sends, or asks for blocks, under the SSRC %d", slot.SSRC())
		}
	}
}

func TestAnOwnerThatVouchesTakesOnlyARealAndHigherRange(t *testing.T) {
	const claims = 5
	for vouched, want := range map[uint32]uint32{Skip(claims): Skip(claims), claims - 1: claims, ranges: claims, ranges + 1: claims} {
		s := NewSender(new(Keys).Derive(), DefaultSettings(), Initial(DefaultSettings(), 1, 0), claims)
		s.Vouched(vouched)
		if got := (s.Slot(FirstVideo).Reserve() - firstSSRC) / ssrcsPerEpoch; got != want {
			t.Errorf("at the count %d it takes the range %d, want %d", vouched, got, want)
		}
	}
}
