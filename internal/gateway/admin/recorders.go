package admin

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// These two routes are for `lantern recorder`, and need a token for all rooms.
const (
	VacanciesPath = "/v1/recorders/vacancies"
	ReportPath    = "/v1/recorders/report"
)

// vacancyTimeout keeps one slow shard from holding up the others' vacancies.
const vacancyTimeout = time.Second

// RecorderTitle and its name are the identity with which a recorder calls those.
const RecorderTitle = "recorder "

// checkRecorder refuses a recorder that is older than the cluster's version, since it would overlook what is new in its assignments.
// While an upgrade is unfinished it tells each recorder's build to the first shard, which recorders have no link to.
func (c *call) checkRecorder() error {
	name, build := c.claims.Identity, max(c.claims.Recorder, version.RecorderClaim-1)
	switch committed := c.Store.Version(0); {
	case !strings.HasPrefix(name, RecorderTitle):
	case build < committed:
		return refusal(signalpb.Error_CODE_CONFLICT, "%s is too old for this cluster, which has version %d: replace its build with one as new as the store's", name, committed)
	case committed < version.Current:
		news := &clusterpb.Inspect{OlderRecorder: name, Upgraded: build >= version.Current}
		c.Store.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: news}})
	}
	return nil
}

func (c *call) listVacancies() (*adminpb.Vacancies, error) {
	if err := c.checkRecorder(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), vacancyTimeout)
	defer cancel()
	c.Request = c.WithContext(ctx)
	replies, err := c.askAll(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{Vacancies: true}}})
	vacancies := new(adminpb.Vacancies)
	for _, reply := range replies {
		if reply != nil {
			vacancies.Rooms, err = append(vacancies.Rooms, reply.GetShard().GetVacancies()...), nil
		}
	}
	return vacancies, err
}

func (c *call) takeReport() (*adminpb.Assignment, error) {
	var report adminpb.RecorderReport
	if err := c.decode(&report); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkRecorder(), c.enter(report.GetRoom())); err != nil {
		return nil, err
	}
	if report.GetHolder() == 0 {
		return nil, refusal(signalpb.Error_CODE_INVALID, "a report needs a holder")
	}
	reply, err := c.Command(c.Context(), &clusterpb.Command{Room: c.room, RecorderReport: &report}, nil)
	switch {
	case errors.Is(err, ErrNoRoom):
		return new(adminpb.Assignment), nil
	case err != nil:
		return nil, err
	case reply.GetAssignment() == nil:
		return nil, refusal(signalpb.Error_CODE_UNAVAILABLE, "the room's worker did not take the report: %s", reply.GetOutcome().GetRejected().GetMessage())
	}
	assignment := reply.GetAssignment().GetAssignment()
	streamURL, _ := c.Sealer.Open(reply.GetAssignment().GetSealedUrl(), streamContext(c.room)) // The recorder reports a URL that is missing.
	assignment.Url = string(streamURL)
	return assignment, nil
}
