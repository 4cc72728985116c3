package plane

import "github.com/lanternwork/lantern/proto/signalpb"

// GrowSlots takes all the slots that have been added to a keyed transport. An SSRCsChanged then brings their SSRCs.
func (h *Peer) GrowSlots(added []signalpb.SlotKind) { h.do(growSlots{added}) }

type growSlots struct{ added []signalpb.SlotKind }

func (c growSlots) apply(p *peer) {
	p.member.GrowSlots(c.added, p.partition.now())
	p.partition.Owner.Notify(p.ssrcsChanged())
}
