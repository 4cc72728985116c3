package room

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Agents returns the meeting's dispatches and jobs.
func (s *State) Agents() *agents.List { return &s.agents }

// Publishes reports whether a participant has a track.
func (s *State) Publishes(participant uint32) bool { return len(s.tracksOf[participant]) > 0 }

// TracksOf returns a participant's tracks.
func (s *State) TracksOf(participant uint32) (tracks []*signalpb.Track) {
	for _, id := range s.tracksOf[participant] {
		tracks = append(tracks, s.tracks[id])
	}
	return tracks
}

// People is the number of participants who are neither hidden nor bots.
func (s *State) People() int {
	people := s.Visible()
	for _, job := range s.agents.Jobs() {
		if bot := s.agents.Bot(job); bot != nil && !Hidden(bot.Participant) { //mutant:bots-are-no-people
			people--
		}
	}
	return people
}

// servesJob reports whether a session is a bot's, or its second connection.
func (s *State) servesJob(m *logpb.Member) bool {
	return agents.IsBot(m) || agents.IsBot(s.members[m.Credentials.GetTransport().GetReceivesFor()])
}

// aboutBot reports whether an entry that is yet to be applied is a bot's join or departure.
func (s *State) aboutBot(entry *logpb.Entry) bool {
	return entry.GetCredentials().GetTransport().GetJob() != 0 || agents.IsBot(s.members[entry.Event.GetLeft().GetParticipant()])
}

// entriesOfDispatching is entriesOfCommand for one that adds or deletes dispatches.
func (s *State) entriesOfDispatching(command *clusterpb.Command) []*logpb.Entry {
	entries, refusal := s.decideDispatching(command)
	if refusal != nil {
		entries = []*logpb.Entry{{Event: Rejection(refusal)}}
	} else if command.Create {
		return append(entries, s.entriesOfChange(command)...)
	}
	last := entries[len(entries)-1]
	last.Command, last.Digest = command.Id, command.Digest
	s.fit(last)
	return entries
}

func (s *State) decideDispatching(command *clusterpb.Command) ([]*logpb.Entry, *signalpb.Error) {
	wish := command.Dispatching
	switch _, refusal := s.target(command); {
	case refusal != nil:
		return nil, refusal
	case wish.Delete != "":
		if entries := s.agents.Delete(wish.Delete); entries != nil {
			return entries, nil
		}
		return nil, refuse(signalpb.Error_CODE_NOT_FOUND, "the meeting has no dispatch %s", quoted(wish.Delete))
	case command.Create && s.agents.Begun(): //mutant:first-dispatches-once
		return nil, nil
	}
	entry, err := s.agents.Add(wish.Add, command.Create)
	if err != nil {
		return nil, refuse(signalpb.Error_CODE_LIMIT, "%v", err)
	}
	return []*logpb.Entry{entry}, s.checkSpace(entry)
}

// addsDispatches reports whether an entry has a dispatch that a caller has just asked for.
func addsDispatches(entry *logpb.Entry) bool {
	return slices.ContainsFunc(entry.GetAgents().GetDispatches(), func(d *adminpb.Dispatch) bool { return d.Type == "" })
}
