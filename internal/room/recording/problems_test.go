package recording

import "testing"

func TestParticipantsAreToldOfAProblemButOfNoServerOrFolder(t *testing.T) {
	for problem, want := range map[string]string{
		"":                                      "",
		ProblemUnstored + ": /srv/films: full":  ProblemUnstored,
		"ffmpeg: rtmp://tv.example.com/***: no": "the recorder has a problem",
	} {
		if got := publicProblem(problem); got != want {
			t.Errorf("%q is told as %q", problem, got)
		}
	}
}
