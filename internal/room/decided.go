package room

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A meeting never drops a ruling or an override, and nobody can be kept from leaving. So
// they count from when they are made, and the same whether their subject is there or not.

// formerSize stands for the other fields of the record that a decision keeps alive.
const formerSize = 64

// subjectOfDecisions is a member or a former.
type subjectOfDecisions interface {
	GetRulings() map[string]*logpb.Ruling
	GetOverride() *logpb.Override
}

// decidedSize is what the decisions about an identity will take of a snapshot once it has left.
func decidedSize(identity string, who subjectOfDecisions) int {
	if len(who.GetRulings()) == 0 && who.GetOverride() == nil {
		return 0
	}
	return formerSize + proto.Size(&logpb.Former{Identity: identity, Rulings: who.GetRulings(), Override: who.GetOverride()})
}

// countDecided adds up what is otherwise kept up to date by each change.
func (s *State) countDecided() {
	s.decidedSize = 0
	for _, m := range s.members {
		s.decidedSize += decidedSize(m.Participant.GetIdentity(), m)
	}
	for _, f := range slices.Concat(s.formers, s.bygones.sorted()) {
		s.decidedSize += decidedSize(f.Identity, f)
	}
}

// redecide replaces a member's rulings and override.
func (s *State) redecide(m *logpb.Member, rulings map[string]*logpb.Ruling, override *logpb.Override) {
	s.decidedSize -= decidedSize(m.Participant.GetIdentity(), m)
	m.Rulings, m.Override = rulings, override
	s.decidedSize += decidedSize(m.Participant.GetIdentity(), m)
}
