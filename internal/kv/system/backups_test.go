package system

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const second = int64(time.Second)

// schedule saves a job with whatever is due.
func schedule(t *testing.T, c *Copy, j *seampb.BackupJob, now int64) *Copy {
	t.Helper()
	c.Schedule(j, now)
	puts, err := c.PutBackup(j, now)
	records, _ := c.Records.Apply(&seampb.SystemUpdate{Puts: puts})
	next, undecoded := Decode(records)
	if err := errors.Join(err, undecoded); err != nil {
		t.Fatal(err)
	}
	return next
}

func TestABackupsPinKeepsWhatItHasYetToCopy(t *testing.T) {
	c, j := &Copy{}, &seampb.BackupJob{To: "/b", Follow: true}
	step := func(now, pinned int64) {
		t.Helper()
		if c = schedule(t, c, j, now*second); len(c.Pins) != 1 || c.Pins[0].Timestamp != pinned*second {
			t.Fatalf("at %d the pins are %v, for %v", now, c.Pins, j)
		}
	}
	step(100, 100)
	j.Finish(j.Full, "")
	step(110, 100)
	j.Finish(j.Changes, "")
	j.WantedFull = 110 * second
	step(120, 110)
	j.Finish(j.Changes, "")
	step(130, 110)
	j.Finish(j.Full, "")
	step(140, 120)

	c = &Copy{Horizon: 121 * second} // as if the pin had been dropped
	if step(150, 150); j.Changes != nil || j.Full == nil {
		t.Errorf("without its history the job is %v", j)
	}
}

func TestAFollowingBackupKeepsItsChainShort(t *testing.T) {
	for _, want := range []struct{ full, changes, length int64 }{{0, 0, 5000}, {20 << 30, 0, 20480}, {20 << 30, 1 << 30, 40}, {1 << 40, 1 << 20, 50_000}} {
		c, j, fulls := &Copy{}, &seampb.BackupJob{To: "/b", Follow: true}, 0
		for i := range 2*want.length + 10 {
			if c.Schedule(j, (i+1)*int64(FollowEvery)); j.Full != nil {
				fulls, j.Full.Bytes = fulls+1, want.full
			}
			if j.Changes != nil {
				j.Changes.Bytes = want.changes
			}
			for _, r := range j.Rounds() {
				j.Finish(r, "")
			}
		}
		if fulls != 3 {
			t.Errorf("%+v: it wrote %d full backups", want, fulls)
		}
	}
}

func TestANewPlacePushesOutOnlyAnIdleJob(t *testing.T) {
	c := &Copy{}
	for i := range MaxBackups + 1 {
		c = schedule(t, c, &seampb.BackupJob{To: fmt.Sprint("/", i), Follow: i != 3}, 100*second)
	}
	if _, err := c.PutBackup(&seampb.BackupJob{To: "/more"}, 100*second); len(c.Backups) != MaxBackups || c.Backup("/3") != nil || !errors.Is(err, ErrTooManyBackups) {
		t.Error(c.Backups, err)
	}
}

func TestANewPlaceTakesNoPinFromAnother(t *testing.T) {
	c := &Copy{}
	done := func(i int, pin time.Duration) {
		at := (100 + int64(i)) * second
		c = schedule(t, c, &seampb.BackupJob{To: fmt.Sprint("/", i), Pin: int64(pin), Since: at, Latest: at, Progressed: at}, at)
	}
	done(0, time.Hour)
	for i := range 2 * MaxBackups {
		done(1+i, 0)
	}
	if c.Backup("/0") == nil || len(c.Pins) != 1 {
		t.Errorf("the oldest job alone had a pin, and now the jobs are %v", c.Backups)
	}
	for i := range 4 * MaxBackups {
		done(50+i, time.Hour)
	}
	if last := c.Backup(fmt.Sprint("/", 50+4*MaxBackups-1)); len(c.Pins) != MaxBackups || c.Pin(pinName("/0")) == nil || len(c.Backups) > MaxBackups+1 || last.Pin != 0 {
		t.Errorf("there are %d pins, and the jobs are %v", len(c.Pins), c.Backups)
	}
}
