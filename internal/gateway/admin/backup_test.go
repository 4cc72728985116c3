package admin

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
)

func TestAPartOfABackupEndsInTimeWithTheLogsThatItHasRead(t *testing.T) {
	for name, c := range map[string]struct {
		each  time.Duration
		fails string
		want  int
	}{
		"near":                  {time.Millisecond, "", logsInPart},
		"in another region":     {240 * time.Millisecond, "", 84},
		"the tenth fails":       {time.Millisecond, "9", 9},
		"the first fails":       {time.Millisecond, "0", 0},
		"slower than any call":  {2 * callTimeout, "", 0},
		"nearly a call's whole": {callTimeout - time.Second, "", logsAtOnce},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			var logs []string
			for i := range logsInPart {
				logs = append(logs, fmt.Sprint(i))
			}
			found, err := readInTime(logs, func(log string) ([]*adminpb.BackupRoom, error) {
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(c.each):
				}
				if log == c.fails {
					return nil, errors.New("busy")
				}
				return []*adminpb.BackupRoom{{Name: log}}, nil
			})
			if len(found) != c.want || (err != nil) != (c.want == 0) || c.want > 0 && found[c.want-1][0].GetName() != logs[c.want-1] {
				t.Errorf("%s: %d logs were read: %v", name, len(found), err)
			}
		})
	}
}
