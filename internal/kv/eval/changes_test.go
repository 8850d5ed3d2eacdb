package eval

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func (r *replica) changes(t *testing.T, since, through int64) *seampb.Changes {
	read := &seampb.Read{Shape: seampb.Read_CHANGES, Mode: seampb.Read_AT, Timestamp: through, Changes: &seampb.ChangesQuery{Since: since, Records: true}}
	if invalid := Validate(&seampb.Request{Read: read}); invalid != nil {
		t.Fatal(invalid)
	}
	check(t, r.batch.Commit())
	v, err := r.engine.PinChanges(keys.Span{}, r.Tombstones, PeriodOf(read), WantedBy(read))
	check(t, err)
	defer v.Close()
	var out seampb.Response
	check(t, Changes(v, r.bounds, r.Recall(), read, &out))
	return out.Changes
}

// A date stamps a record later than its write.
func TestARecordIsAmongTheChangesOfItsCommit(t *testing.T) {
	r := newReplica(t)
	r.do("other", put("1"))
	at := r.request("pay", r.Closed+1000, add(1)).Timestamp
	for _, c := range []struct {
		since, through int64
		want           int
	}{{0, at, 1}, {at - 1, at, 1}, {0, at - 1, 0}, {at, at + 5000, 0}} {
		if got := r.changes(t, c.since, c.through).Records; len(got) != c.want || c.want > 0 && got[0].Committed != at {
			t.Errorf("since %d and through %d, a write at %d has the records %v", c.since, c.through, at, got)
		}
	}
}

func TestMalformedReadsOfChangesAreRefused(t *testing.T) {
	for _, text := range []string{
		`shape: CHANGES mode: AT timestamp: 5`, `shape: SCAN mode: AT timestamp: 5 changes {}`, `shape: CHANGES changes {}`,
		`shape: CHANGES mode: AT timestamp: 5 changes {since: 6}`, `shape: CHANGES mode: AT timestamp: 5 changes {since: -1}`,
		`shape: CHANGES mode: AT timestamp: 9223372036854775807 changes {}`, `shape: CHANGES mode: AT timestamp: 5 changes {progress {}}`,
		`shape: CHANGES mode: AT timestamp: 5 changes {progress {before: 1 record: "short"}}`, `shape: CHANGES mode: AT timestamp: 5 key: "b" end: "a" changes {}`,
	} {
		if Validate(parseRequest(t, "read {"+text+"}")) == nil {
			t.Error(text)
		}
	}
}
