package backupapi

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

// everyPage returns each page that a sound replica could give for one read, the shortest first.
func everyPage() []*seampb.Changes {
	a, b := []byte("a"), []byte("b")
	versions := []*seampb.Item{{Key: a, Modified: 9}, {Key: a, Modified: 8}, {Key: b, Modified: 9}}
	records := []*seampb.RequestRecord{{Key: a, Id: a, Timestamp: 8, Committed: 8}, {Key: a, Id: b, Timestamp: 9, Committed: 9}}
	return []*seampb.Changes{
		{Versions: versions[:1], More: true, Next: a, Progress: &seampb.Progress{Before: 9}},
		{Versions: versions[:2], More: true, Next: a, Progress: &seampb.Progress{Before: 9, Record: a}},
		{Versions: versions[:2], Records: records[:1], More: true, Next: a, Progress: &seampb.Progress{Before: 10, Record: b}},
		{Versions: versions[:2], Records: records, More: true, Next: b},
		{Versions: versions, Records: records},
	}
}

func TestPagesAreComparedAsFarAsTheShorterGoes(t *testing.T) {
	pages := everyPage()
	for i, a := range pages {
		for j, b := range pages {
			if got := agreedPart(a, b); got != pages[min(i, j)] {
				t.Errorf("pages %d and %d agree on %v", i, j, got)
			}
			if i > j {
				continue
			}
			short := a.CloneVT()
			if short.Versions = short.Versions[:len(a.Versions)-1]; agreedPart(b, short) != nil {
				t.Errorf("page %d agrees with %d without its last version", i, j)
			}
			if short = a.CloneVT(); len(a.Records) > 0 {
				if short.Records = short.Records[:len(a.Records)-1]; agreedPart(b, short) != nil {
					t.Errorf("page %d agrees with %d without its last record", i, j)
				}
			}
		}
	}
}

func TestReplicaThatHasAppliedMoreStillAgrees(t *testing.T) {
	behind, ahead := everyPage()[4], everyPage()[4]
	ahead.RequestThreshold, ahead.Suspect = 8, 7
	ahead.Records = append(ahead.Records[1:], &seampb.RequestRecord{Key: []byte("b"), Id: []byte("mark"), Timestamp: 20})
	if got := agreedPart(behind, ahead); got != behind || got.Suspect != 7 {
		t.Errorf("they agree on %v", got)
	}
}

func TestPageNeedsTwoReplicasThatAgree(t *testing.T) {
	for name, c := range map[string]struct {
		// answers has each voter's value in the order that they are asked, or a dash if it is away.
		answers, want string
		err           error
	}{
		"the only voter":      {answers: "r", want: "r"},
		"the third is away":   {answers: "rr-", want: "r"},
		"the first is wrong":  {answers: "wrr", want: "r"},
		"the second is wrong": {answers: "rwr", want: "r"},
		"no second":           {answers: "w--", err: client.ErrUnavailable},
		"a tie":               {answers: "wr-", err: errDiffer},
		"all differ":          {answers: "wrx", err: errDiffer},
	} {
		r := agreedReader{logger: slog.New(slog.DiscardHandler)}
		r.ask = func(_ context.Context, _ *seampb.Read, from client.Replicas) (client.ReplicaChanges, error) {
			i := len(from.Except)
			if c.answers[i] == '-' {
				return client.ReplicaChanges{}, client.ErrUnavailable
			}
			page := &seampb.Changes{Versions: []*seampb.Item{{Value: []byte{c.answers[i]}}}}
			return client.ReplicaChanges{Changes: page, Store: uint64(i + 1), Voters: make([]uint64, len(c.answers))}, nil
		}
		if page, err := r.read(t.Context(), new(seampb.Read)); !errors.Is(err, c.err) || err == nil && string(page.Versions[0].Value) != c.want {
			t.Errorf("%s: got %v, %v", name, page, err)
		}
	}
}
