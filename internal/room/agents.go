package room

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/internal/version"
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

// People is the number of participants who are neither hidden nor programs.
func (s *State) People() int { return s.people }

func isPerson(who *signalpb.Participant, credentials *logpb.Credentials) bool {
	return !Hidden(who) &&
		!agents.IsProgram(credentials) //mutant:bots-are-no-people
}

// joinsAsAgent reports whether a join is that of a program with no job.
func (s *State) joinsAsAgent(t *signalpb.Transport) bool {
	return t.GetAgent() && t.GetGatewayDtls() && s.Version() >= version.Avatars
}

// servesProgram reports whether a session is a program's, or its second connection.
func (s *State) servesProgram(m *logpb.Member) bool {
	return agents.IsProgram(m.Credentials) || agents.IsProgram(s.members[m.Credentials.GetTransport().GetReceivesFor()].GetCredentials())
}

// aboutProgram reports whether an entry that is yet to be applied is a program's join or departure.
func (s *State) aboutProgram(entry *logpb.Entry) bool {
	return agents.IsProgram(entry.GetCredentials()) || agents.IsProgram(s.members[entry.Event.GetLeft().GetParticipant()].GetCredentials())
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
