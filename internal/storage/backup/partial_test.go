package backup

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
)

func TestPartialsServeOnlyWhatTheyHaveAndOutlastAPrune(t *testing.T) {
	ctx, b, m := t.Context(), InMemory(), []byte("m")
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, at := range []int64{10, 20} {
		must(WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: at, Spans: []*Span{{Timestamp: at}}}))
	}
	partial := func(n Name) {
		must(WritePartial(ctx, b, &Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp,
			Spans: []*Span{{End: m, Since: n.Since, Timestamp: n.Timestamp}, n.Hole(keys.Span{Start: m})}}))
	}
	own := []Name{{20, 30}, {30, 40}}
	for _, n := range append(own, Name{10, 15}) {
		partial(n)
	}
	reaches := func(prefix string, want int64) {
		t.Helper()
		im, err := FindSpan(ctx, b, 0, keys.Prefix([]byte(prefix)))
		if must(err); im.at != want {
			t.Errorf("%q is restored at %d, not %d", prefix, im.at, want)
		}
	}
	reaches("a", 40)
	reaches("z", 20)
	if _, err := FindSpan(ctx, b, 35, keys.Span{}); !errors.Is(err, ErrNotCovered) {
		t.Error(err)
	}

	partial(Name{30, 35}) // a copy's
	reaches("a", 30)
	_, err := Prune(ctx, b, 100)
	must(err)
	if chain, err := PartialsBetween(ctx, b, 20, 40); err != nil || !slices.Equal(chain, own) {
		t.Error(chain, err)
	} else if _, err := PartialsBetween(ctx, b, 10, 15); !errors.Is(err, fs.ErrNotExist) {
		t.Error("an old one was not pruned:", err)
	}
}

func TestSurveyOfAPlaceCountsPartialManifests(t *testing.T) {
	ctx, b, n := t.Context(), InMemory(), Name{10, 20}
	if err := errors.Join(
		WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: 10, Spans: []*Span{{Timestamp: 10}}}),
		WritePartial(ctx, b, &Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp, Spans: []*Span{n.Hole(keys.Span{})}}),
	); err != nil {
		t.Fatal(err)
	}
	if r, err := Survey(ctx, b, 10); err != nil || r.Latest != 10 || len(r.Doubts) != 1 {
		t.Errorf("got %+v, %v", r, err)
	}
}

// A cluster before version 5 writes no receipt that would show the loss.
func TestSurveyOfAPlaceWarnsOfDataWithNoManifest(t *testing.T) {
	ctx, b := t.Context(), InMemory()
	if err := errors.Join(
		WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: 10, Spans: []*Span{{Timestamp: 10}}}), WriteMark(ctx, b, Name{10, 20}.DataPrefix()+"0"),
	); err != nil {
		t.Fatal(err)
	}
	if r, err := Survey(ctx, b, 10); err != nil || len(r.Doubts) != 1 {
		t.Errorf("got %+v, %v", r, err)
	}
}
