package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/logpb"
)

// stock is a receiver that knows nothing of blocks. It returns nil for a packet
// that it cannot place or authenticate.
type stock func(rtcp bool, packet []byte) []byte

func pionContext(keys *Keys, s side) *srtp.Context {
	key, salt := keys[int(s)*keySize:][:keySize], keys[2*keySize+int(s)*saltSize:][:saltSize]
	return must(srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm))
}

func pionReceiver(keys *Keys) stock {
	context := pionContext(keys, serverSide)
	return func(rtcp bool, packet []byte) (plain []byte) {
		if rtcp {
			plain, _ = context.DecryptRTCP(nil, packet, nil)
		} else {
			plain, _ = context.DecryptRTP(nil, packet, nil)
		}
		return plain
	}
}

func drawKeys(t *rapid.T) *Keys {
	return (*Keys)(rapid.SliceOfN(rapid.Byte(), KeysSize, KeysSize).Draw(t, "keys"))
}

// drawRTP returns a packet with any shape of header, and no numbers in it yet.
func drawRTP(t *rapid.T) []byte {
	csrcs := rapid.IntRange(0, 3).Draw(t, "CSRCs")
	packet := append([]byte{0x80 | byte(csrcs), 96}, make([]byte, 10+4*csrcs)...)
	if rapid.Bool().Draw(t, "extension") {
		packet[0] |= 0x10
		packet = append(packet, 0xBE, 0xDE, 0, 1, 0x11, 1, 2, 0)
	}
	return append(packet, rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "payload")...)
}

func receiverReport() []byte { return []byte{0x80, 201, 0, 2, 0, 0, 0, 0, 1, 2, 3, 4} }

// history is one participant's log, every owner that it has had, and its receiver.
// An outage is any stretch of it without a commit.
type history struct {
	keys     *Keys
	settings *logpb.Settings
	log      *logpb.Progress
	// owners holds one for each epoch, or nil for one that never started.
	owners []*epoch

	reference *srtp.Context
	receiver  stock
	streams   map[streamID]*streamRecord
}

type epoch struct {
	*Sender
	// proposed has not committed, and unheard has.
	proposed, unheard []*logpb.Slot
}

type streamID struct {
	ssrc uint32
	rtcp bool
}

type streamRecord struct {
	sentBy map[uint64]int
	// highest is what the receiver has, or 0.
	highest uint64
}

func newHistory(t *rapid.T, receiver func(*Keys) stock) *history {
	h := &history{keys: drawKeys(t), settings: DefaultSettings(), streams: map[streamID]*streamRecord{}}
	if rapid.Bool().Draw(t, "other blocks") {
		size := rapid.SampledFrom([]uint32{12, 600, 16384, 26000})
		h.settings = &logpb.Settings{
			AudioBlock: size.Draw(t, "audio"), VideoBlock: size.Draw(t, "video"), RtxBlock: size.Draw(t, "RTX"), RtcpBlock: size.Draw(t, "RTCP"),
			Guard: rapid.SampledFrom([]uint32{0, 1, 2048, 32767}).Draw(t, "guard"), FirstIndex: 1000,
		}
	}
	h.log = &logpb.Progress{Slots: Initial(h.settings, 1, 0)}
	h.reference, h.receiver = pionContext(h.keys, serverSide), receiver(h.keys)
	h.claim().Begin(h.log.Slots)
	return h
}

func (h *history) claim() *epoch {
	e := &epoch{Sender: NewSender(h.keys.Derive(), h.settings, h.log.Slots, uint32(len(h.owners)))}
	h.owners = append(h.owners, e)
	return e
}

func (h *history) current() *epoch { return h.owners[len(h.owners)-1] }

// draw picks a slot, mostly the present owner's and else a zombie's.
func (h *history) draw(t *rapid.T) (number int, e *epoch, slot *Slot) {
	number = len(h.owners) - 1
	if rapid.IntRange(0, 3).Draw(t, "zombie") == 3 {
		number = rapid.IntRange(0, number).Draw(t, "epoch")
	}
	e = h.owners[number]
	if e == nil {
		t.Skip("that epoch never started")
	}
	return number, e, e.Slot(rapid.SampledFrom([]int{FirstVideo, FirstVideo, FirstAudio, ControlSlot}).Draw(t, "slot"))
}

func (h *history) send(t *rapid.T) {
	number, _, slot := h.draw(t)
	stream := &slot.streams[rapid.SampledFrom([]kind{kindMedia, kindMedia, kindRTX}).Draw(t, "kind")]
	next, logged := stream.Next(), h.log.Slots[slot.number].GetMedia().GetCeiling()
	edge := rapid.SampledFrom([]uint64{next, stream.limit(), stream.proposed, logged, next | 0xffff, next - windowSize, next + reach}).Draw(t, "edge")
	plain, delivered := drawRTP(t), rapid.Bool().Draw(t, "delivered")
	for _, offset := range rapid.SliceOfN(rapid.IntRange(-3, 2), 1, 4).Draw(t, "offsets") {
		h.seal(t, number, stream, edge+uint64(offset), plain, delivered)
	}
}

func (h *history) seal(t *rapid.T, number int, stream *Stream, index uint64, plain []byte, delivered bool) {
	sealed := stream.Seal(index, slices.Clone(plain))
	if sealed == nil {
		return
	}
	binary.BigEndian.PutUint16(plain[2:], uint16(index))
	binary.BigEndian.PutUint32(plain[8:], stream.SSRC())
	h.reference.SetROC(stream.SSRC(), uint32(index>>16))
	h.sent(t, number, streamID{ssrc: stream.SSRC()}, index, plain, sealed, must(h.reference.EncryptRTP(nil, plain, nil)), delivered)
}

func (h *history) sendRTCP(t *rapid.T) {
	number, e, _ := h.draw(t)
	slot := e.Slot(ControlSlot)
	for range rapid.SampledFrom([]int{1, 15}).Draw(t, "count") {
		plain := receiverReport()
		sealed := slot.SealRTCP(slices.Clone(plain))
		if sealed == nil {
			return
		}
		index := binary.BigEndian.Uint32(sealed[len(sealed)-rtcpTrailer:]) &^ rtcpEncrypted
		binary.BigEndian.PutUint32(plain[4:], slot.SSRC())
		h.reference.SetIndex(slot.SSRC(), index-1)
		h.sent(t, number, streamID{slot.SSRC(), true}, uint64(index), plain, sealed, must(h.reference.EncryptRTCP(nil, plain, nil)), true)
	}
}

func (h *history) sent(t *rapid.T, number int, id streamID, index uint64, plain, sealed, want []byte, delivered bool) {
	if !bytes.Equal(sealed, want) {
		t.Fatalf("%+v index %d is sealed as %x, and by pion as %x", id, index, sealed, want)
	}
	s := h.streams[id]
	if s == nil {
		s = &streamRecord{sentBy: map[uint64]int{}}
		h.streams[id] = s
	}
	for other, by := range s.sentBy {
		if other == index || by != number && by < number != (other < index) {
			t.Fatalf("%+v: epoch %d sends index %d, and epoch %d sent %d", id, number, index, by, other)
		}
	}
	s.sentBy[index] = number
	if !delivered {
		return
	}
	// An older packet may be refused, but must leave the receiver as it was.
	if got := h.receiver(id.rtcp, sealed); index > s.highest && !bytes.Equal(got, plain) {
		t.Fatalf("%+v: a receiver at index %d cannot open index %d", id, s.highest, index)
	}
	s.highest = max(s.highest, index)
}

func (h *history) report(t *rapid.T) {
	_, _, slot := h.draw(t)
	h.acknowledge(slot.Media())
	h.acknowledge(slot.RTX())
}

func (h *history) acknowledge(stream *Stream) {
	if s := h.streams[streamID{ssrc: stream.SSRC()}]; s != nil && s.highest > 0 {
		stream.Acknowledge(uint16(s.highest))
	}
}

func (h *history) propose(t *rapid.T) {
	_, e, slot := h.draw(t)
	e.proposed = append(e.proposed, slot.Propose())
}

// commit takes only the present owner's proposals: a claim fences the rest.
func (h *history) commit(t *rapid.T) {
	e := h.current()
	if len(e.proposed) == 0 {
		t.Skip("nothing is proposed")
	}
	Raise(h.log, []*logpb.Slot{proto.CloneOf(e.proposed[0])})
	e.unheard, e.proposed = append(e.unheard, e.proposed[0]), e.proposed[1:]
}

func (h *history) hear(t *rapid.T) {
	_, e, _ := h.draw(t)
	e.hear()
}

func (e *epoch) hear() {
	for _, news := range e.unheard {
		e.Slot(int(news.Number)).Commit(news)
	}
	e.unheard = nil
}

// flow is a healthy stretch of whole blocks, a few of which make a wrap.
func (h *history) flow(t *rapid.T) {
	e := h.current()
	slot := e.Slot(rapid.SampledFrom([]int{FirstVideo, FirstAudio}).Draw(t, "slot"))
	for range rapid.IntRange(1, 8).Draw(t, "blocks") {
		for _, stream := range []*Stream{slot.Media(), slot.RTX()} {
			h.seal(t, len(h.owners)-1, stream, stream.limit()-1, emptyRTP(), true)
			h.acknowledge(stream)
		}
		for e.proposed = append(e.proposed, slot.Propose()); len(e.proposed) > 0; {
			h.commit(t)
		}
		e.hear()
	}
}

func (h *history) changeSSRC(t *rapid.T) {
	_, _, slot := h.draw(t)
	slot.ChangeSSRC()
}

func (h *history) crash(*rapid.T) {
	Advance(h.settings, h.log)
	h.claim().Begin(h.log.Slots)
}

func (h *history) drain(t *rapid.T) {
	old, successor := h.current(), h.claim()
	fate := rapid.SampledFrom([]string{"arrives", "arrives", "omits the participant", "is lost", "is never made"}).Draw(t, "the gift")
	for i := range old.slots {
		switch fate {
		case "arrives":
			successor.Slot(i).Import(proto.CloneOf(old.Slot(i).Export()))
		case "omits the participant":
			successor.Slot(i).Import(nil)
		case "is lost":
			old.Slot(i).Export()
		}
	}
	if fate == "is lost" || fate == "is never made" {
		h.owners[len(h.owners)-1] = nil
		h.crash(t)
	}
}

func checkHistories(t *testing.T, receiver func(*Keys) stock) {
	wraps := 0
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t, receiver)
		actions := map[string]func(*rapid.T){
			"send": h.send, "send again": h.send, "send RTCP": h.sendRTCP, "report": h.report, "flow": h.flow,
			"propose": h.propose, "commit": h.commit, "hear": h.hear, "roll": h.changeSSRC, "crash": h.crash, "drain": h.drain,
		}
		for range 4 {
			t.Repeat(actions)
		}
		for id, s := range h.streams {
			if !id.rtcp && s.highest >= 1<<16 {
				wraps++
			}
		}
	})
	t.Logf("%d streams wrapped", wraps)
	if wraps == 0 {
		t.Error("the histories are too short")
	}
}

func TestNoHistoryRepeatsAnIndexOrLosesAReceiver(t *testing.T) { checkHistories(t, pionReceiver) }
