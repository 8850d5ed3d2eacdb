package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/testcluster"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

func TestAgainstSeam(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 3})
	for api, etcd := range map[string]bool{"native": false, "etcd": true} {
		t.Run(api, func(t *testing.T) {
			c := small()
			c.Rate, c.Duration, c.Ranges, c.MergeAfter = 500, 3*time.Second, 3, time.Millisecond
			c.ArchiveRate, c.Timeout, c.RequestIDs = 2, time.Minute, !etcd
			r, err := Target{Endpoints: cluster.Endpoints(), Etcd: etcd, Clients: 3}.Run(t.Context(), c)
			if err != nil {
				t.Fatal(err)
			}
			if r.WrongAnswers != 0 || r.Errors != 0 || r.FollowerReadsAnswered != 1 {
				t.Errorf("wrong: %q, failed: %q", r.Wrong, r.Failures)
			}
			if share := r.FollowerReadsByFollowers; etcd != (share == nil) || !etcd && *share < 0.5 {
				t.Errorf("follower reads were answered by %+v", r.Answers)
			}
			if r.Merges == 0 || r.Merges >= int(r.ArchivedSpans) {
				t.Errorf("%d merges, of %d archived spans", r.Merges, r.ArchivedSpans)
			}
		})
	}
}

func TestTheFeedHasEveryAcknowledgedWrite(t *testing.T) {
	c := small()
	c.Rate, c.Duration, c.Ranges, c.ArchiveRate, c.Timeout, c.Feed = 500, 2*time.Second, 3, 2, time.Minute, true
	r, err := Target{Endpoints: testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints()}.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	} else if r.WrongAnswers != 0 || r.Feeds.All.Count == 0 {
		t.Errorf("wrong: %q, in a feed of %d changes", r.Wrong, r.Feeds.All.Count)
	}
}

func TestRangesAreListedWithoutThoseMergedAway(t *testing.T) {
	route := func(id uint64, start, end string, generation uint64) *seampb.Route {
		return &seampb.Route{Range: &seampb.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation}}
	}
	ids := newest([]*seampb.Route{
		route(5, "t", "", 3),  // has split from 4, which is not known yet
		route(2, "c", "f", 1), // was merged into 1
		route(1, "", "f", 2), route(1, "", "c", 1), {}, route(4, "f", "", 2),
	})
	if want := []uint64{1, 4, 5}; !slices.Equal(ids, want) {
		t.Errorf("listed %v, want %v", ids, want)
	}
}

// The range that holds the ledger's first key also has others' keys. If it splits among those, its ID is listed no more.
func TestOnlyTheLedgersRangesAndMergesAreCounted(t *testing.T) {
	target := Target{Endpoints: testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints()}
	c, err := client.New(client.Config{Endpoints: target.Endpoints, Insecure: true, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	l, own := target.listerOf(1), Prefix(1)
	defer l.close()
	ranges := seamRanges{native{clients: []*client.Client{c}}, l}
	counter := mergeCounter{ranges: ranges}
	expect := func(wantRanges, wantMerges int) {
		t.Helper()
		for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			counter.take(t.Context())
			if n, merges := counter.result(); n == wantRanges && merges == wantMerges {
				return
			} else if merges > wantMerges || time.Now().After(end) {
				t.Fatalf("it counts %d ranges and %d merges, and not %d and %d", n, merges, wantRanges, wantMerges)
			}
		}
	}
	split := func(keys ...string) {
		for _, key := range keys {
			if err := ranges.Split(t.Context(), []byte(key)); err != nil {
				t.Fatal(err)
			}
		}
	}
	split("a", "y", "z", own+"b")
	expect(2, 0)
	split("b", own, own+"c")
	expect(3, 0)
	for _, key := range []string{"z", own + "c"} {
		if _, err := ranges.Join(t.Context(), []byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	expect(2, 1)
}
