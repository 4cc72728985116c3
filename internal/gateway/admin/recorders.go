package admin

import (
	"context"
	"errors"
	"time"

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

func (c *call) listVacancies() (*adminpb.Vacancies, error) {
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
	if err := c.enter(report.GetRoom()); err != nil {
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
