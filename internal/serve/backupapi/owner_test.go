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

func TestAFailingPlaceIsTriedOnOtherNodesAndATroubledOneOutwaited(t *testing.T) {
	for name, c := range map[string]struct {
		code   codes.Code
		follow bool
		now    time.Duration
		tries  int
	}{
		"it refuses":                  {code: codes.FailedPrecondition, tries: 3},
		"it refuses a first backup":   {code: codes.FailedPrecondition, follow: true, tries: 3},
		"it is busy":                  {code: codes.Aborted, tries: 10},
		"it is busy for long":         {code: codes.Aborted, now: 2 * awayPatience, tries: 1},
		"it keeps a follower waiting": {code: codes.Aborted, follow: true, now: 2 * awayPatience, tries: 10},
	} {
		j, tries := &seampb.BackupJob{Follow: c.follow, Wanted: 9, Full: &seampb.BackupRound{Timestamp: 9}}, 0
		for ; j.Active() && j.Owner == "" && tries < 10; tries++ {
			j.Owner = "this node"
			report{ended: true, err: status.Error(c.code, name), turns: 3}.record(j, j.Full, int64(c.now))
		}
		if tries != c.tries {
			t.Errorf("%s: after %d tries the job is %v", name, tries, j)
		}
	}
}

func TestOnlyARoundThatHasCheckedItsChainAnswersACommand(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		j := &seampb.BackupJob{Follow: true, Wanted: 8, Latest: 5, LatestFull: 5, Since: 5, Changes: &seampb.BackupRound{Timestamp: 9}}
		if (report{ended: true, awaited: awaited}).record(j, j.Changes, 10); (j.Latest == 9) != awaited {
			t.Errorf("the job is %v", j)
		}
	}
}

func TestABrokenChainIsReportedAndCountsForNothing(t *testing.T) {
	j := &seampb.BackupJob{Follow: true, Latest: 5, LatestFull: 5, Since: 5, Changes: &seampb.BackupRound{Timestamp: 9}}
	if (report{ended: true, err: status.Error(codes.DataLoss, "lost")}).record(j, j.Changes, 10); !j.Active() || j.Latest != 0 || j.Since != 0 || j.Error != "lost" {
		t.Errorf("the job is %v", j)
	}
}

func TestAJobThatHasMetAnotherWriterKeepsMeetingIt(t *testing.T) {
	j, authors := &seampb.BackupJob{To: "/p", Follow: true, Latest: 5, LatestFull: 5}, new(backup.Authors)
	for now := int64(10); now < 40; now += 10 {
		j.Epoch, j.Full = 1, &seampb.BackupRound{Timestamp: now}
		authors.Note(uint32(now), "/p", now)
		r := roundIn(clusterWith{jobs: []*seampb.BackupJob{j}, authors: authors}, backup.Name{Timestamp: now})
		r.latest = j.Latest
		writeFull(t, r.bucket, 7, 0)
		err := r.requireAlone(t.Context())
		r.requireEnd(t, err, codes.AlreadyExists, 5)
		report{ended: true, err: err}.record(j, j.Full, now)
	}
}

func TestTriesThatGetNoFurtherDoNotProlongAJob(t *testing.T) {
	j, now := &seampb.BackupJob{Wanted: 9, Full: &seampb.BackupRound{Timestamp: 9}}, time.Duration(0)
	for ; j.Active() && now < time.Hour; now += time.Second {
		for _, rep := range []report{{total: 4}, {done: 3, total: 4, bytes: 7}, {ended: true, err: status.Error(codes.Aborted, "busy")}} {
			rep.record(j, j.Full, int64(now))
		}
	}
	if now > awayPatience+time.Minute {
		t.Errorf("after %v the job is %v", now, j)
	}
}

func TestARoundThatHangsIsReportedAsEnded(t *testing.T) {
	now := time.Now()
	r := &round{name: backup.Name{Since: 1, Timestamp: 2}, movedAt: now}
	if soon, late := r.report(now.Add(time.Second)), r.report(now.Add(time.Minute)); soon.ended || !late.ended || late.err != errStalled {
		t.Error(soon, late)
	}
}
