package seampb

import (
	"strconv"
	"testing"
	"time"
)

func held(timestamp int64) bool { return int64(float64(timestamp)) == timestamp }

// printed is as in JavaScript and jq.
func printed(timestamp int64) bool {
	return strconv.FormatFloat(float64(timestamp), 'f', -1, 64) == strconv.FormatInt(timestamp, 10)
}

func TestTimestampsAreAsRoundAsTheirRateAllows(t *testing.T) {
	for _, c := range []struct {
		gap, lead time.Duration
	}{
		{33 * time.Microsecond, time.Millisecond},
		{6500 * time.Nanosecond, time.Millisecond},
		{5200 * time.Nanosecond, 26 * time.Millisecond},  // a burst: it could not go on
		{1010 * time.Nanosecond, 550 * time.Millisecond}, // nor would its leader allow this
	} {
		for _, year := range []int{2027, 2042} {
			now, last := time.Date(year, 1, 2, 3, 4, 5, 6, time.UTC).UnixNano(), int64(0)
			for range 100 * time.Millisecond / c.gap {
				now += int64(c.gap)
				at := CommitAt(max(now, last+1), now)
				if at <= last || at < now || at-now > int64(c.lead) || at != CommitFrom(at) || !held(at) || !printed(at) {
					t.Fatalf("with a write every %v, the one after %d commits at %d when the clock shows %d", c.gap, last, at, now)
				}
				last = at
			}
		}
	}
}

// Replicas of both builds apply the same entries, at any rate of writes.
func TestVersion2CommitsWhereItsReleaseDid(t *testing.T) {
	released := func(earliest, now int64) int64 { // as in ef3e152a
		earliest = CommitFrom(earliest)
		if at := roundUp(CommitFrom(roundUp(earliest, 32e3)), 32e3); at-now <= 512e3 {
			return at
		} else if at = roundUp(CommitFrom(roundUp(earliest, 1e3)), 1e3); at-now <= 500e6 {
			return at
		}
		return earliest
	}
	now := time.Date(2027, 1, 2, 3, 4, 5, 6, time.UTC).UnixNano()
	for earliest := now; earliest < now+600e6; earliest += 499 {
		if got, want := CommitAtVersion2(earliest, now), released(earliest, now); got != want {
			t.Fatalf("from %d on a write commits at %d, want %d", earliest, got, want)
		}
	}
}

// A leader's bound on what its log will reach depends on this.
func TestCommitTimestampNeverFallsAsTheEarliestRises(t *testing.T) {
	now := time.Date(2027, 1, 2, 3, 4, 5, 6, time.UTC).UnixNano()
	for _, commitAt := range []func(earliest, now int64) int64{CommitAt, CommitAtVersion2} {
		for earliest, last := now, int64(0); earliest < now+printedLead+1e6; earliest += 199 {
			at := commitAt(earliest, now)
			if at < max(last, earliest) || at != CommitFrom(at) {
				t.Fatalf("from %d on a write commits at %d, and from just before at %d", earliest, at, last)
			}
			last = at
		}
	}
}

func TestProvisionalTimestampsSurviveADouble(t *testing.T) {
	at := time.Date(2027, 1, 2, 3, 4, 5, 6, time.UTC).UnixNano()
	for range 1000 {
		p := ProvisionalFrom(at)
		if !Provisional(p) || p < at || !held(p) || !printed(p) || p%printedStep == 0 || ProvisionalFrom(Round(p)) != p || CommitFrom(p-1) <= Round(p) {
			t.Fatalf("the provisional timestamp from %d is %d", at, p)
		}
		at = Round(p) + 1
	}
}
