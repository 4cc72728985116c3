package recording

import "strings"

// A recording's problem is for the app, and may name servers and folders. If it has one of these, participants are told that much.
const (
	ProblemEncrypted  = "some tracks are encrypted end to end, and are left out"
	ProblemUnstored   = "the recording cannot be stored, and waits on the recorder"
	ProblemUnfinished = "the recording cannot be finished yet"
	ProblemNoFFmpeg   = "every format but tracks needs ffmpeg"
	ProblemEmpty      = "nothing was recorded"

	problemNoRecorder = "no recorder has taken the recording"
	problemNeverTaken = "the recording was stopped before a recorder had taken it"
)

// publicProblem returns what participants may know of a problem.
func publicProblem(problem string) string {
	if problem == "" {
		return ""
	}
	for _, known := range []string{ProblemEncrypted, ProblemUnstored, ProblemUnfinished, ProblemNoFFmpeg, ProblemEmpty, problemNoRecorder, problemNeverTaken} {
		if strings.Contains(problem, known) {
			return known
		}
	}
	return "the recorder has a problem"
}
