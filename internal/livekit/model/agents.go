package model

import (
	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// JobTypes has ours for each of LiveKit's.
var JobTypes = map[livekitpb.Job_Type]string{
	livekitpb.Job_JT_ROOM: agents.ForRoom, livekitpb.Job_JT_PUBLISHER: agents.ForPublisher, livekitpb.Job_JT_PARTICIPANT: agents.ForParticipant,
}

// jobStatuses leaves out the states that LiveKit calls pending.
var jobStatuses = map[string]livekitpb.JobState_Status{
	agents.Starting: livekitpb.JobState_JS_RUNNING, agents.Running: livekitpb.JobState_JS_RUNNING,
	agents.Finished: livekitpb.JobState_JS_SUCCESS, agents.Failed: livekitpb.JobState_JS_FAILED,
}

// AskedAgent is what LiveKit's forms of a new dispatch have in common.
type AskedAgent interface {
	GetAgentName() string
	GetDeployment() string
	GetMetadata() string
	GetAttributes() map[string]string
	GetRestartPolicy() livekitpb.JobRestartPolicy
}

// NewDispatch returns what the admin API takes for one of LiveKit's dispatches.
func NewDispatch(asked AskedAgent) *adminpb.NewDispatch {
	return &adminpb.NewDispatch{
		Agent: asked.GetAgentName(), Deployment: asked.GetDeployment(), Metadata: asked.GetMetadata(), Attributes: asked.GetAttributes(),
		NeverRestart: asked.GetRestartPolicy() == livekitpb.JobRestartPolicy_JRP_NEVER,
	}
}

// Dispatch describes one of the meeting's dispatches.
func (m Meeting) Dispatch(d *adminpb.Dispatch) *livekitpb.AgentDispatch {
	asked := d.GetAsked()
	described := &livekitpb.AgentDispatch{
		Id: d.GetId(), Room: m.Name, AgentName: asked.GetAgent(), Deployment: asked.GetDeployment(), Metadata: asked.GetMetadata(), Attributes: asked.GetAttributes(),
		State: &livekitpb.AgentDispatch_State{CreatedAt: d.GetCreated().AsTime().UnixNano()},
	}
	if asked.GetNeverRestart() {
		described.RestartPolicy = livekitpb.JobRestartPolicy_JRP_NEVER
	}
	for _, job := range d.GetJobs() {
		described.State.Jobs = append(described.State.Jobs, m.Job(d, job))
	}
	return described
}

// Job describes one of a dispatch's jobs. Of its room and its person, it has only the names.
func (m Meeting) Job(d *adminpb.Dispatch, job *adminpb.Job) *livekitpb.Job {
	asked := d.GetAsked()
	described := &livekitpb.Job{
		Id: job.GetId(), DispatchId: d.GetId(), Room: &livekitpb.Room{Sid: m.SID(), Name: m.Name},
		AgentName: asked.GetAgent(), Deployment: asked.GetDeployment(), Metadata: asked.GetMetadata(), Attributes: asked.GetAttributes(),
		State: &livekitpb.JobState{
			Status: jobStatuses[job.GetState()], Error: job.GetProblem(), StartedAt: job.GetStarted().AsTime().UnixNano(),
			ParticipantIdentity: job.GetIdentity(), WorkerId: job.GetServer(), Attempts: job.GetAttempt(),
		},
	}
	for theirs, ours := range JobTypes {
		if ours == d.GetType() {
			described.Type = theirs
		}
	}
	if job.GetSubject() != "" {
		described.Participant = &livekitpb.ParticipantInfo{Identity: job.GetSubject()}
	}
	return described
}
