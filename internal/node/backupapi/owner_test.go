package backupapi

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
)

func TestWhatAFailedRoundDoesToItsJob(t *testing.T) {
	for name, c := range map[string]struct {
		code                   codes.Code
		follow, goesOn, resets bool
	}{
		"a range is away":           {code: codes.Unavailable, goesOn: true},
		"the place fails":           {code: codes.FailedPrecondition},
		"the place fails to follow": {code: codes.FailedPrecondition, follow: true, goesOn: true},
		"the history is gone":       {code: codes.OutOfRange, goesOn: true, resets: true},
	} {
		j := &seampb.BackupJob{Follow: c.follow, Wanted: 9, Latest: 5, LatestFull: 5, Since: 5, Progressed: 5, Changes: &seampb.BackupRound{Timestamp: 9}}
		report{ended: true, err: status.Error(c.code, name)}.record(j, j.Changes, 10)
		if j.Active() != c.goesOn || (j.Since == 0) != c.resets || (j.Error == "") != c.resets || j.Latest != 5 || j.Progressed != 5 {
			t.Errorf("%s: the job is %v", name, j)
		}
	}
}

func TestARoundThatHangsIsReportedAsEnded(t *testing.T) {
	now := time.Now()
	r := &round{name: backup.Name{Since: 1, Timestamp: 2}, movedAt: now}
	if soon, late := r.report(now.Add(time.Second)), r.report(now.Add(time.Minute)); soon.ended || !late.ended || late.err != errStalled {
		t.Error(soon, late)
	}
}
