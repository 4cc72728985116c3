package index

import (
	"encoding/binary"
	"math"

	"github.com/lanternwork/lantern/internal/prefetch"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Sender encrypts all that one owner sends to one participant. One goroutine
// at a time may use it.
type Sender struct {
	rtp, rtcp session
	settings  *logpb.Settings
	slots     []*Slot
	// The rest of this epoch's range of SSRCs.
	fresh, freshEnd uint64
	// fixed says that the receiver cannot be told of a new SSRC.
	fixed bool
}

// Slot is the streams that share an SSRC generation.
type Slot struct {
	sender *Sender
	number uint32
	ssrc   uint32
	// reserved is the SSRC to change to, if it is above ssrc.
	reserved uint32
	// unlogged marks a changed SSRC for which no ceiling has been proposed. No
	// successor will touch it, so its whole index space is this owner's.
	unlogged bool
	// frozen marks an SSRC whose ceilings never rise again.
	frozen bool
	// noRTX marks a slot that never sends on its RTX stream, and unused one that never sends at all, though the log has blocks for them.
	noRTX, unused bool
	streams       [kinds]Stream
}

// Stream is one sequence of indexes under one SSRC.
type Stream struct {
	slot *Slot
	kind kind
	window
	ceiling uint64
	known   uint64
	// What the log was last told, so that it is told only of real progress.
	proposed, proposedKnown uint64
}

// NewSender returns a Sender for a participant as the log has it. It cannot
// encrypt until Begin or Import says where in its blocks to start.
func NewSender(c *Ciphers, settings *logpb.Settings, logged []*logpb.Slot, claims uint32) *Sender {
	s := &Sender{rtp: c.send, rtcp: c.sendRTCP, settings: settings, slots: make([]*Slot, 0, len(logged))}
	s.fresh, s.freshEnd = rangeOf(claims)
	if claims == 0 { //mutant:epoch-ssrcs
		s.fresh = uint64(InitialSSRC(len(logged)))
	}
	s.add(logged)
	return s
}

func rangeOf(claims uint32) (first, end uint64) {
	first = firstSSRC + uint64(claims)*ssrcsPerEpoch
	return first, min(first+ssrcsPerEpoch, math.MaxUint32)
}

// Vouched takes the count of claims that this owner's own entry has committed, by a Skip. No claim
// brings the first range of a run, so that is this owner's. Its successors need not change the SSRCs of the slots that have moved there.
func (s *Sender) Vouched(claims uint32) {
	if first, end := rangeOf(claims); first >= s.freshEnd && claims < ranges {
		s.fresh, s.freshEnd = first, end
	}
}

// Grow follows the log's Grow, for a Sender that has begun. The new slots start on fresh SSRCs.
func (s *Sender) Grow(more int) {
	s.add(make([]*logpb.Slot, more))
	for _, slot := range s.slots[len(s.slots)-more:] {
		slot.ChangeSSRC()
	}
}

func (s *Sender) add(logged []*logpb.Slot) {
	together := make([]Slot, len(logged))
	for i, from := range logged {
		slot := &together[i]
		*slot = Slot{sender: s, number: uint32(len(s.slots)), ssrc: from.GetSsrc()}
		s.slots = append(s.slots, slot)
		for k, b := range [kinds]*logpb.Block{from.GetMedia(), from.GetRtx(), from.GetRtcp()} {
			slot.streams[k] = Stream{
				slot: slot, kind: kind(k), window: startingAt(b.GetCeiling()),
				ceiling: b.GetCeiling(), proposed: b.GetCeiling(),
				known: b.GetKnown(), proposedKnown: b.GetKnown(),
			}
		}
	}
}

// Begin starts every stream at its floor. That is right under new keys and
// after a crash claim, once per epoch. A slot whose jump would be too long for
// the receiver changes SSRC instead. So does one from before a Skip, whose next block a lost claim may have had.
func (s *Sender) Begin(logged []*logpb.Slot) {
	first := s.fresh
	for i, slot := range s.slots {
		for k, block := range blocksOf(logged[i]) {
			slot.streams[k].window = startingAt((*block).GetFloor())
		}
		if slot.Low() || slot.skippedBy(first) { //mutant:rotate-after-skip
			slot.ChangeSSRC()
		}
	}
}

// FixSSRCs says that the receiver cannot follow an SSRC change. Its streams then go on beyond the reach of its
// reports, since it has most likely had packets that the log never heard of. Call it before Begin.
func (s *Sender) FixSSRCs() { s.fixed = true }

// Freeze keeps every slot below the ceilings that it has now, so that it changes SSRC when it has
// used them up. That is for a log which may have lost a claim: what lies above was then a successor's.
func (s *Sender) Freeze() {
	for i := range s.slots {
		s.slots[i].frozen = !s.slots[i].unlogged
	}
}

// ExportRange gives away the SSRCs that no slot has reserved.
func (s *Sender) ExportRange() *clusterpb.SsrcRange {
	rest := &clusterpb.SsrcRange{First: uint32(min(s.fresh, s.freshEnd)), End: uint32(s.freshEnd)}
	s.fresh = s.freshEnd
	return rest
}

// ImportRange takes what the previous owner's ExportRange gave, if this epoch has no range of its own. Call it before any slot's Import.
func (s *Sender) ImportRange(rest *clusterpb.SsrcRange) {
	if s.fresh >= s.freshEnd { //mutant:import-range
		s.fresh, s.freshEnd = uint64(rest.GetFirst()), uint64(rest.GetEnd())
	}
}

// Prefetch starts to load the key that Seal will use.
func (s *Sender) Prefetch() { prefetch.Dynamic(s.rtp.aead) }

// Slot returns a slot by its number.
func (s *Sender) Slot(number int) *Slot { return s.slots[number] }

// SSRC is the SSRC of the slot's media, or of the control slot's RTCP.
func (s *Slot) SSRC() uint32 { return s.ssrc }

// Media is the slot's own RTP stream.
func (s *Slot) Media() *Stream { return &s.streams[kindMedia] }

// RTX is the slot's stream of retransmissions.
func (s *Slot) RTX() *Stream { return &s.streams[kindRTX] }

// DisableRTX says that the slot will never send on its RTX stream. Each crash moves that stream's block on and
// no receiver reports on it, so it would soon seem to be out of the receiver's reach. Call it before Begin.
func (s *Slot) DisableRTX() { s.noRTX = true }

// Disable is DisableRTX for all of the slot's streams.
func (s *Slot) Disable() { s.unused = true }

// Frozen reports that no commit will raise the ceilings of the slot's SSRC.
func (s *Slot) Frozen() bool { return s.frozen }

// Outdated reports that the slot's SSRC is from before a Skip, so that a crash would change its SSRC, and that an SSRC change now would spare it that.
func (s *Slot) Outdated() bool {
	from := s.sender
	return !s.unused && from.fresh+2 <= from.freshEnd && s.skippedBy(from.fresh)
}

func (s *Slot) skippedBy(fresh uint64) bool {
	return fresh/ssrcsPerEpoch >= uint64(s.ssrc)/ssrcsPerEpoch+firstRanges
}

// Stranded reports that the slot's media has gone beyond the reach of its receiver's reports.
func (s *Slot) Stranded() bool { return s.Media().next > s.Media().known+reach }

// Reserve returns the SSRC that the slot will have after ChangeSSRC. That is its
// present one if the epoch's range is used up, or the slot is disabled.
func (s *Slot) Reserve() uint32 {
	if from := s.sender; !s.unused && s.reserved <= s.ssrc && from.fresh+2 <= from.freshEnd {
		s.reserved = uint32(from.fresh)
		from.fresh += 2
	}
	return s.Newest()
}

// Newest is the slot's reserved SSRC if it has one, and else its present one.
func (s *Slot) Newest() uint32 { return max(s.ssrc, s.reserved) }

// ChangeSSRC restarts the slot's streams on a fresh SSRC.
func (s *Slot) ChangeSSRC() {
	if to := s.Reserve(); to > s.ssrc {
		s.restart(to)
	}
}

func (s *Slot) restart(ssrc uint32) {
	s.ssrc, s.unlogged, s.frozen = ssrc, true, false
	reports := s.streams[kindRTCP].known
	for k := range s.streams {
		stream := &s.streams[k]
		*stream = Stream{slot: s, kind: kind(k), window: startingAt(uint64(s.sender.settings.FirstIndex))}
		if stream.blockSize() > 0 {
			stream.ceiling = rtpLimit
		}
	}
	s.streams[kindRTCP].known = reports
}

// Low reports that a stream is about to run out, so the slot should change SSRC.
func (s *Slot) Low() bool {
	for k := range s.streams {
		stream := &s.streams[k]
		if size := stream.blockSize(); stream.inUse() && stream.next+size/6 > stream.limit() {
			return true
		}
	}
	return false
}

// Stale reports that the log should hear of this slot: it has changed SSRC, used a
// quarter of a block, or learned that the receiver followed a jump, or that it reports at all.
func (s *Slot) Stale() bool {
	if s.ssrc == 0 {
		return false
	}
	if rtcp := &s.streams[kindRTCP]; rtcp.known > rtcp.proposedKnown {
		return true
	}
	for k := range s.streams {
		stream := &s.streams[k]
		size := stream.blockSize()
		if size > 0 && (stream.next+size-size/4 > stream.proposed || stream.known > stream.proposedKnown+size/2) {
			return true
		}
	}
	return false
}

// Propose returns higher ceilings for the log. They cannot be used until
// Commit. A changed SSRC's first ceilings bind it from now on, because they may
// commit unheard, and a successor would then start just above them.
func (s *Slot) Propose() *logpb.Slot {
	news := &logpb.Slot{Number: s.number, Ssrc: s.ssrc}
	for k, block := range blocksOf(news) {
		stream := &s.streams[k]
		// All slots that have found no SSRC share the number 0, so none may get indexes under it.
		if stream.blockSize() == 0 || s.ssrc == 0 { //mutant:no-block-without-ssrc
			continue
		}
		stream.proposed = max(stream.proposed, stream.next+stream.blockSize())
		stream.proposedKnown = stream.known
		if s.unlogged { //mutant:first-ceiling
			stream.ceiling = stream.proposed
		}
		*block = &logpb.Block{Ceiling: stream.proposed, Known: stream.known} //mutant:proposed-block
	}
	s.unlogged = false
	return news
}

// Commit makes the ceilings of a committed proposal usable.
func (s *Slot) Commit(news *logpb.Slot) {
	if news.Ssrc != s.ssrc || s.frozen { //mutant:frozen-ceilings
		return
	}
	for k, block := range blocksOf(news) {
		s.streams[k].ceiling = max(s.streams[k].ceiling, //mutant:ceiling-never-falls
			(*block).GetCeiling())
	}
}

// Export gives away the rest of the slot's blocks. The slot sends nothing
// afterwards, and cannot change SSRC.
func (s *Slot) Export() *clusterpb.IndexState {
	handoffState := &clusterpb.IndexState{Ssrc: s.ssrc}
	for k := range s.streams {
		stream := &s.streams[k]
		handoffState.Next = append(handoffState.Next, stream.next)
		handoffState.Known = append(handoffState.Known, stream.known)
		if s.frozen {
			handoffState.Frozen = append(handoffState.Frozen, stream.ceiling)
		}
		stream.window = startingAt(rtpLimit) //mutant:export-indexes
	}
	s.ssrc = math.MaxUint32 //mutant:export-ssrc
	return handoffState
}

// Import continues exactly where the previous owner surrendered the slot. The
// ceilings stay the log's, unless they are frozen: the claim fenced every proposal that is not in it.
// Holes that it left stay unused, so that a later epoch's indexes are all higher.
// If the handoff state does not fit the log, the slot changes SSRC and Import reports false.
func (s *Slot) Import(handoffState *clusterpb.IndexState) bool {
	if handoffState.GetSsrc() < s.ssrc || len(handoffState.Next) != int(kinds) || len(handoffState.Known) != int(kinds) {
		s.frozen = true // It may have no SSRC to change to.
		s.ChangeSSRC()
		return false
	}
	if handoffState.Ssrc > s.ssrc {
		s.restart(handoffState.Ssrc)
	}
	for k := range s.streams {
		s.streams[k].window = startingAt(handoffState.Next[k])
		s.streams[k].known = handoffState.Known[k]
	}
	if len(handoffState.Frozen) == int(kinds) { //mutant:import-frozen
		s.frozen, s.unlogged = true, false
		for k, ceiling := range handoffState.Frozen {
			s.streams[k].ceiling = min(s.streams[k].ceiling, ceiling)
		}
	}
	return true
}

// SealRTCP encrypts a compound packet in place, under the slot's SSRC, which
// it writes into the first header. It returns nil if the block is used up,
// and for any slot but ControlSlot.
func (s *Slot) SealRTCP(packet []byte) []byte { return s.sealRTCP(s.ssrc, packet) }

// SealReport is SealRTCP for any other slot. It takes an index of the control slot's, and those
// are unique only until that slot changes SSRC, so from then on it returns nil. So it does for a disabled slot.
func (s *Slot) SealReport(packet []byte) []byte {
	control := s.sender.slots[ControlSlot]
	if s.unused || control.ssrc != InitialSSRC(ControlSlot) { //mutant:report-index
		return nil
	}
	return control.sealRTCP(s.ssrc, packet)
}

func (s *Slot) sealRTCP(ssrc uint32, packet []byte) []byte {
	stream := &s.streams[kindRTCP]
	index := stream.next
	if !stream.spend(index) {
		return nil
	}
	binary.BigEndian.PutUint32(packet[4:], ssrc)
	session, trailer := &s.sender.rtcp, rtcpEncrypted|uint32(index)
	sealed := session.seal(ssrc, index, packet, rtcpHeader, session.rtcpAssociated(packet, trailer))
	if session.tagLast {
		return sealed
	}
	return binary.BigEndian.AppendUint32(sealed, trailer)
}

// Next is the lowest index above all that the stream has used.
func (s *Stream) Next() uint64 { return s.next }

// Skip leaves the stream's next indexes unused, unless it has no more than those.
func (s *Stream) Skip(indexes uint64) {
	if s.next+indexes < s.limit() {
		s.window = startingAt(s.next + indexes)
	}
}

// SSRC is the stream's number on the wire.
func (s *Stream) SSRC() uint32 {
	if s.kind == kindRTX {
		return s.slot.ssrc + 1
	}
	return s.slot.ssrc
}

// Seal encrypts an RTP packet in place, after writing its sequence number and
// SSRC. It returns nil if the index is used, too old, or not this owner's.
func (s *Stream) Seal(index uint64, packet []byte) []byte {
	if !s.spend(index) {
		return nil
	}
	ssrc, header := s.SSRC(), headerSize(packet)
	binary.BigEndian.PutUint16(packet[2:], uint16(index))
	binary.BigEndian.PutUint32(packet[8:], ssrc)
	return s.slot.sender.rtp.seal(ssrc, index, packet, header, packet[:header])
}

// Acknowledge takes the highest sequence number of a receiver report. A false
// one can break only that receiver's own stream.
func (s *Stream) Acknowledge(sequence uint16) {
	if index := Extend(s.next, sequence); index < s.next {
		s.known = max(s.known, index)
	}
}

// NoteReport records that the receiver is one that reports. Successors learn of it as the
// known index of the worker's RTCP, which no limit depends on.
func (s *Sender) NoteReport() { s.slots[ControlSlot].streams[kindRTCP].known = 1 }

// Reports says whether the receiver has ever reported, to this owner or an earlier one.
func (s *Sender) Reports() bool { return s.slots[ControlSlot].streams[kindRTCP].known > 0 }

// Presume takes the receiver to have had all that the slot has sent. If it has not, only its own streams can break.
func (s *Slot) Presume() {
	s.Media().Acknowledge(uint16(s.Media().next - 1))
	s.RTX().Acknowledge(uint16(s.RTX().next - 1))
}

// Jumped reports that the stream has jumped, and the receiver has not yet
// reported a packet from after the jump.
func (s *Stream) Jumped() bool {
	return s.inUse() && s.next >= s.known+uint64(s.slot.sender.settings.Guard)
}

// Ample reports that the stream has over half a block left, as it has while the log keeps up.
func (s *Stream) Ample() bool { return s.next+s.blockSize()/2 < s.limit() }

// Spent reports that the stream has no new index left.
func (s *Stream) Spent() bool { return s.next >= s.limit() }

func (s *Stream) spend(index uint64) bool {
	if index >= s.limit() || !s.free(index) { //mutant:index-once
		return false
	}
	s.take(index)
	return true
}

// limit is the lowest index that is not this owner's, or that the receiver
// might fail to place. SRTCP indexes are explicit, so they may jump freely.
func (s *Stream) limit() uint64 {
	if s.kind == kindRTCP {
		return min(s.ceiling, rtcpLimit)
	}
	return min(
		s.ceiling,     //mutant:stream-ceiling
		s.reachable(), //mutant:receiver-reach
		rtpLimit,
	)
}

func (s *Stream) reachable() uint64 {
	if s.slot.sender.fixed {
		return rtpLimit
	}
	return s.known + reach
}

func (s *Stream) blockSize() uint64 {
	return blockSize(s.slot.sender.settings, s.slot.number, s.kind)
}

func (s *Stream) inUse() bool {
	return s.blockSize() > 0 && !s.slot.unused && (s.kind != kindRTX || !s.slot.noRTX)
}
