package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

// small is a closed loop of some 20,000 requests, which takes no real time to
// wait for under synctest.
func small() Config {
	c := Default()
	c.Seed, c.Accounts, c.Rate, c.Concurrency, c.Duration = rand.Uint64(), 300, 0, 16, 5*time.Second
	c.MinAge, c.MaxAge = 0, 500*time.Millisecond
	c.Archive, c.ArchiveRate, c.SpanEntries, c.MergeAfter = true, 8, 20, time.Second
	c.House = 0.05
	return c
}

func mustRun(t *testing.T, c Config, f *fake) *Report {
	c.Progress = f.progress
	report, err := Run(t.Context(), c, f, f)
	if err != nil {
		t.Fatal(err)
	}
	f.late.Wait()
	return report
}

func TestRightAnswersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f := small(), newFake()
		c.Ranges = 7
		r := mustRun(t, c, f)
		if r.WrongAnswers != 0 || r.Errors != 0 || r.FollowerReadsAnswered != 1 {
			t.Fatalf("wrong: %q, failed: %q", r.Wrong, r.Failures)
		}
		all := float64(r.Write.Count + r.Read.Count + r.FollowerRead.Count)
		for _, share := range []float64{float64(r.Write.Count) / 3, float64(r.Read.Count) / 4, float64(r.FollowerRead.Count) / 4} {
			if math.Abs(share/all*11-1) > 0.1 {
				t.Errorf("the mix is %d : %d : %d, not 3 : 4 : 4", r.Write.Count, r.Read.Count, r.FollowerRead.Count)
			}
		}
		if r.House.Total != r.House.Added || r.House.Total == 0 {
			t.Errorf("house: %+v", r.House)
		}
		if left := f.rangesAt("journal/"); r.ArchivedSpans != 40 || r.Merges != 40-left || r.Merges < 20 || r.Ranges != len(f.starts) {
			t.Errorf("%d spans archived, %d merges, %d left of 40", r.ArchivedSpans, r.Merges, left)
		}
		if n := f.rangesAt("acct/"); n != c.Ranges {
			t.Errorf("the accounts are in %d ranges", n)
		}
		if _, err := Run(t.Context(), c, f, f); err == nil {
			t.Error("a seed was accepted twice")
		}
		c.Seed++
		if r := mustRun(t, c, f); r.WrongAnswers != 0 {
			t.Errorf("a second run: %q", r.Wrong)
		}
	})
}

func TestALaterRunGoesOnWithTheSameAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f := small(), newFake()
		c.Reuse, c.RequestIDs, c.Period = true, true, 2*time.Second
		var verified int64
		for range 3 {
			r := mustRun(t, c, f)
			if r.WrongAnswers != 0 || r.Errors != 0 || r.House.Total != r.House.Added || r.VerifiedKeys <= verified {
				t.Fatalf("wrong: %q, failed: %q, house: %+v, %d keys", r.Wrong, r.Failures, r.House, r.VerifiedKeys)
			}
			if len(r.Periods) != 2 || r.Periods[1].Write.Count > r.Write.Count/2 || r.PopularRead.Count == 0 {
				t.Errorf("%d periods, %d popular reads", len(r.Periods), r.PopularRead.Count)
			}
			verified = r.VerifiedKeys
		}
		l := newLayout(c)
		start := l.key(oracle.NewKey(record, 7))
		if _, err := f.DeleteSpan(t.Context(), start, append(start, 0)); err != nil {
			t.Fatal(err)
		}
		if r := mustRun(t, c, f); r.WrongAnswers == 0 {
			t.Error("an account was lost between two runs, unnoticed")
		}
		c.Accounts++
		if _, err := Run(t.Context(), c, f, f); err == nil {
			t.Error("a seed was reused with other accounts")
		}
	})
}

// An open loop sleeps in the kernel, so this takes real time.
func TestHotKey(t *testing.T) {
	c, f := small(), newFake()
	c.Rate, c.House, c.HotRate, c.Duration = 100, 0, 1000, time.Second
	if r := mustRun(t, c, f); r.WrongAnswers != 0 || r.HotAdd.Count < 800 || r.HotAdd.Count > 1200 || r.House.Total < r.HotAdd.Count {
		t.Errorf("%d adds, %+v, wrong: %q", r.HotAdd.Count, r.House, r.Wrong)
	}
}

func TestFailuresAreSlowButNotWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f := small(), newFake()
		f.flaky = true
		r := mustRun(t, c, f)
		if r.WrongAnswers != 0 {
			t.Errorf("wrong: %q", r.Wrong)
		}
		if r.Errors < r.Write.Errors+r.Read.Errors+r.FollowerRead.Errors {
			t.Errorf("%d errors do not count every class: %+v", r.Errors, r)
		}
		if r.Errors == 0 || r.FollowerReadsAnswered > 0.99 || r.Write.P99 < c.Timeout.Seconds()*1000 {
			t.Errorf("%d errors, %v answered, p99 %v ms", r.Errors, r.FollowerReadsAnswered, r.Write.P99)
		}
	})
}

// TestWrongAnswersAreCaught names the check that must catch each fault. Faults
// of the phase Verifying show only to the final verification.
func TestWrongAnswersAreCaught(t *testing.T) {
	for _, tt := range []struct {
		fault, where string
		phase        Phase
		verdict      string
	}{
		{"answers a current read from the past", "acct/", Running, "and missed"},
		{"answers a follower read from further back", "acct/", Running, "and missed"},
		{"answers a follower read from the present", "acct/", Running, "saw a version from"},
		{"answers a follower read with nothing", "acct/", Running, "a loaded key is missing"},
		{"answers a follower read with nothing", "tail/", Running, "and missed"},
		{"answers a follower read with nothing", "journal/", Running, "found 0 of 1 keys"},
		{"damages a value", "acct/", Running, "never written"},
		{"damages a value", "journal/", Running, "never written"},
		{"damages a value", "house", Running, "never written"},
		{"ignores a condition", "acct/", Running, "a write that required value"},
		{"ignores a condition", "/j/", Running, "a write that required value 0"},
		{"refuses a condition that holds", "acct/", Running, "although its condition held"},
		{"refuses a condition that holds", "acct/", Loading, "could not be inserted"},
		{"backdates a write", "acct/", Running, "had been shown before it was sent"},
		{"applies a write twice", "house", Running, "a counter went from"},
		{"applies a write twice", "/bal", Running, "a counter went from"},
		{"applies a write of unknown outcome twice", "house", Running, "a counter went from"},
		{"applies a write that it says failed", "tail/", Running, "no write's doing"},
		{"loses a write", "tail/", Running, "and missed"},
		{"loses a write", "house", Running, "house"},
		{"cuts a follower's scan short", "journal/", Running, "of 16 keys"},
		{"cuts a current scan short", "journal/", Running, "of 20 keys that nobody had deleted"},
		{"repeats a key in a scan", "journal/", Running, "twice, out of order"},
		{"erases a span's history", "journal/", Running, "although all were there"},
		{"spares keys of a deleted span", "journal/", Running, "delet"},
		{"cuts a current scan short", "acct/", Verifying, "a loaded key is missing"},
		{"cuts a current scan short", "tail/", Verifying, "read value 0"},
		{"shows a key's first version in a scan", "acct/", Verifying, "acct/"},
		{"repeats a key in a scan", "acct/", Verifying, "returned by a scan that had only"},
		{"invents a key in a scan", "tail/", Verifying, "nobody wrote this key"},
	} {
		t.Run(tt.fault+" in "+strings.Trim(tt.where, "/")+" while "+string(tt.phase), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, f := small(), newFake()
				f.fault, f.where, f.phase = tt.fault, tt.where, tt.phase
				// Most faults show at once, but some need a rare request.
				for c.Duration = time.Second; c.Duration < time.Minute; c.Duration *= 2 {
					c.Seed++
					r := mustRun(t, c, f)
					if strings.Contains(strings.Join(r.Wrong, "\n"), tt.verdict) && r.WrongAnswers > 0 {
						return
					}
					t.Logf("%d wrong: %q", r.WrongAnswers, r.Wrong)
				}
				t.Errorf("no verdict has %q", tt.verdict)
			})
		})
	}
}

func runShards(t *testing.T, f *fake) (*Report, []*Report) {
	c, reports := small(), make([]*Report, 3)
	c.Shards, c.Concurrency, c.Ranges, c.Progress = len(reports), 4, 5, f.progress
	var all sync.WaitGroup
	for c.Shard = range reports {
		c := c
		all.Go(func() {
			time.Sleep(time.Duration(c.Shard) * time.Second)
			r, err := Run(t.Context(), c, f, f)
			if err != nil {
				t.Error(err)
			}
			text, _ := json.Marshal(r)
			if err := json.Unmarshal(text, &reports[c.Shard]); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	sum, err := Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	return sum, reports
}

func TestShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		sum, parts := runShards(t, f)
		if sum.WrongAnswers != 0 || sum.ArchivedSpans != 40 || f.rangesAt("acct/") != 5 {
			t.Errorf("wrong: %q; %d spans archived; %d ranges", sum.Wrong, sum.ArchivedSpans, f.rangesAt("acct/"))
		}
		if want := parts[0].Write.Count + parts[1].Write.Count + parts[2].Write.Count; sum.Write.Count != want {
			t.Errorf("%d writes in the merged histogram, want %d", sum.Write.Count, want)
		}
		if gap := parts[2].Started.Sub(parts[0].Started).Abs(); gap > 200*time.Millisecond {
			t.Errorf("the shards started %v apart", gap)
		}
		for _, bad := range [][]*Report{nil, parts[:2], {parts[0], parts[1], parts[1]}} {
			if _, err := Merge(bad); err == nil {
				t.Errorf("merged %d reports that are not a run's", len(bad))
			}
		}
	})
}

func TestShardsCatchAddsAppliedTwiceToTheHouse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.fault, f.where = "applies a write twice", "house"
		if sum, _ := runShards(t, f); !strings.Contains(strings.Join(sum.Wrong, "\n"), "the house account holds") {
			t.Errorf("wrong: %q", sum.Wrong)
		}
	})
}

// stalling holds up the sender once, as a client does when it is short of room.
type stalling struct {
	*fake
	once  sync.Once
	stall time.Duration
}

func (s *stalling) Sender(_, _ int) Sender { return s }

func (s *stalling) Send(req *Request, done func(Result)) {
	if req.At != 0 {
		s.once.Do(func() { time.Sleep(s.stall) })
	}
	s.fake.Send(req, done)
}

func TestOpenLoopChargesAStallToEveryRequestThatWaited(t *testing.T) {
	c := small()
	c.Rate, c.Duration, c.Archive = 4000, 500*time.Millisecond, false
	store := &stalling{fake: newFake(), stall: 400 * time.Millisecond}
	r, err := Run(t.Context(), c, store, nil)
	if err != nil || r.WrongAnswers != 0 {
		t.Fatal(err, r)
	}
	if r.Write.P50 < 100 || r.SendLag.P50 < 100 {
		t.Errorf("the median write took %v ms, and waited %v ms", r.Write.P50, r.SendLag.P50)
	}
	if sent := r.SendLag.Count; sent < 1700 || sent > 2300 {
		t.Errorf("sent %d requests, want about 2000", sent)
	}
}

func TestCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		c, f := small(), newFake()
		c.Duration, c.ArchiveRate = time.Hour, 0.01
		if _, err := Run(ctx, c, f, f); err == nil {
			t.Error("an interrupted run passed")
		}
	})
}

func TestValuesAreFrom100To250Bytes(t *testing.T) {
	l, least, most := newLayout(small()), math.MaxInt, 0
	for n := range int64(10_000) {
		size := len(l.appendValue(nil, oracle.NewKey(record, 1), n))
		least, most = min(least, size), max(most, size)
	}
	if least != 100 || most != 250 {
		t.Errorf("from %d to %d bytes", least, most)
	}
}

// FuzzParse gives the parsers what a broken store might return.
func FuzzParse(f *testing.F) {
	c := small()
	c.Seed = 1
	l := newLayout(c)
	for _, family := range []int{record, balance, entry, tail} {
		k := oracle.NewKey(family, 12)
		if got, ok := l.parseKey(l.key(k)); !ok || got != k {
			f.Errorf("%s parses as %v, %v", l.key(k), got, ok)
		}
		f.Add(l.key(k), l.appendValue(nil, k, 3))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if k, ok := l.parseKey(key); ok {
			_, _ = l.seen(k, Item{Value: value, Modified: 1})
		}
	})
}

func TestMinutesArePooledFromTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f := small(), newFake()
		c.Concurrency, c.Duration, c.ArchiveRate = 1, 130*time.Second, 0.1
		part, err := Run(t.Context(), c, f, f)
		if err != nil {
			t.Fatal(err)
		}
		sum, err := Merge([]*Report{part})
		if err != nil || len(sum.Minutes) != 2 {
			t.Fatalf("%+v, %v", sum, err)
		}
		for m, l := range sum.Minutes {
			got, want := l.Write.Count, sum.Write.Count*int64(m+1)*60/130
			if got < want*9/10 || got > want*11/10 {
				t.Errorf("%d writes by the end of minute %d, want about %d", got, m+1, want)
			}
		}
	})
}

func TestCommonComplaintHidesNoRareOne(t *testing.T) {
	var c complaints
	for i := range 100 {
		c.add(fmt.Errorf("key/%d: %w", i, fmt.Errorf("value %d is missing", i)))
	}
	c.add(errors.New("a rare one"))
	if count, kept := c.list(); count != 101 || !slices.Contains(kept, "a rare one") {
		t.Errorf("of %d, these are kept: %q", count, kept)
	}
}
