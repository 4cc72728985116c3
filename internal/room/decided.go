package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A meeting never drops a ruling or an override, and nobody can be kept from leaving. So
// they count from when they are made, and the same whether their subject is there or not.

// departedSize stands for the other fields of the record that a decision keeps alive.
const departedSize = 64

// subjectOfDecisions is a member or a departed participant.
type subjectOfDecisions interface {
	GetRulings() map[string]*logpb.Ruling
	GetOverride() *logpb.Override
	GetRejoinedAs() *signalpb.Participant
}

// decidedSize is what the decisions about an identity will take of a snapshot once it has left.
func decidedSize(identity string, who subjectOfDecisions) int {
	if len(who.GetRulings()) == 0 && who.GetOverride() == nil && who.GetRejoinedAs() == nil {
		return 0
	}
	return departedSize + proto.Size(&logpb.Former{Identity: identity, Rulings: who.GetRulings(), Override: who.GetOverride(), RejoinedAs: who.GetRejoinedAs()})
}

// countDecided adds up what is otherwise kept up to date by each change.
func (s *State) countDecided() {
	s.decidedSize = 0
	for _, m := range s.members {
		s.decidedSize += decidedSize(m.Participant.GetIdentity(), m)
	}
	for _, f := range s.DecidedAbout() {
		s.decidedSize += decidedSize(f.Identity, f)
	}
}

// redecide replaces a member's rulings and override.
func (s *State) redecide(m *logpb.Member, rulings map[string]*logpb.Ruling, override *logpb.Override) {
	s.decidedSize -= decidedSize(m.Participant.GetIdentity(), m)
	m.Rulings, m.Override = rulings, override
	s.decidedSize += decidedSize(m.Participant.GetIdentity(), m)
}

// redecideDeparted makes a change to the record of an identity that may have left.
func (s *State) redecideDeparted(identity string, change func()) {
	s.decidedSize -= decidedSize(identity, s.Departed(identity))
	change()
	s.decidedSize += decidedSize(identity, s.Departed(identity))
}
