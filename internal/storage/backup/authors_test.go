package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
)

func TestBusyPlacePushesOutOnlyItsOwnAuthors(t *testing.T) {
	var all Authors
	quiet := &Manifest{Author: 1, Timestamp: 1}
	all.Note(1, "quiet", 1)
	for i := range 2 * maxAuthors {
		all.Note(uint32(i+2), "busy", int64(i+2))
	}
	if all.Of(quiet) == nil || len(all.Authors) != maxAuthors || all.Carried(0, 1).Disown(quiet) {
		t.Error("the quiet place's author is not known")
	}
	for i := range maxAuthors {
		all.Note(2, fmt.Sprint(i), 10_000)
	}
	if all.Of(quiet) != nil || all.Disown(quiet) {
		t.Error("an author that was pushed out is not in doubt")
	}
}

func TestDatedPlacesLeaveANightlyOneItsLastManifestsAuthor(t *testing.T) {
	var all Authors
	for hour := int64(1); hour < 3*maxAuthors; hour++ {
		place := fmt.Sprint(hour)
		if hour%24 == 0 {
			place = "nightly"
		}
		all.Note(uint32(hour), place, hour)
		if last := hour - hour%24 - 7*24; last > 0 && all.Of(&Manifest{Author: uint32(last), Timestamp: last}) == nil {
			t.Fatalf("at hour %d, a place whose backups have failed for a week would be forked", hour)
		}
	}
}

// Each copy was killed between its manifest and its second look.
func TestRaceThatNoCopyRecordedIsFoundByReaders(t *testing.T) {
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	write := func(all *Authors, id uint32, at int64) {
		all.Note(id, "place", at)
		must(t, WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: at, Spans: []*Span{{Timestamp: at}}, Author: id, Authors: all.Carried(0, at)}))
	}
	write(real, 1, 10)
	drill := real.CloneVT()
	write(real, 1, 20)
	write(drill, 3, 30)
	for at, want := range map[int64]Fork{0: 10, 30: 10, 20: 10, 10: 0} {
		if reach, err := ReadReach(ctx, b, at); err != nil || reach.Fork != want {
			t.Errorf("at %d: %v, %v", at, reach, err)
		}
	}
	_, errVerify := VerifyPlace(ctx, b, func(int, int) {})
	if _, err := Prune(ctx, b, 30); !errors.As(err, new(*Rivals)) || !errors.As(errVerify, new(*Rivals)) {
		t.Fatal(err, errVerify)
	}
	must(t, b.Delete(ctx, Name{0, 30}.File()))
	write(real, 5, 40)
	_, errVerify = VerifyPlace(ctx, b, func(int, int) {})
	_, err := Prune(ctx, b, 40)
	must(t, errors.Join(err, errVerify))
}

// writeChain writes manifests that continue one another, each under a new author. The place's last ended at previous.
func writeChain(t *testing.T, b Bucket, all *Authors, previous, since int64, times ...int64) {
	for _, at := range times {
		all.Note(uint32(at), "place", at)
		must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*Span{{Since: since, Timestamp: at}}, Author: uint32(at), Authors: all.Carried(since, previous)}))
		since, previous = at, at
	}
}

func TestRivalIsFoundAfterManyOtherBackups(t *testing.T) {
	b, real := InMemory(), new(Authors)
	writeChain(t, b, real, 0, 0, 10)
	writeChain(t, b, real.CloneVT(), 10, 0, 20)
	for i := range 2 * maxAuthors {
		real.Note(uint32(30+i), "elsewhere", int64(30+i))
	}
	writeChain(t, b, real, 10, 0, 1000)
	if reach, err := ReadReach(t.Context(), b, 20); err != nil || reach.Fork != 10 {
		t.Error(reach, err)
	}
}

func TestRivalIsFoundFromTheEndOfALongDrill(t *testing.T) {
	b, real := InMemory(), new(Authors)
	writeChain(t, b, real, 0, 0, 10)
	drill, last := real.CloneVT(), int64(10)
	for at := int64(100); at < 100+2*maxAuthors; at, last = at+2, at+1 {
		writeChain(t, b, drill, last, 0, at, at+1)
	}
	if reach, err := ReadReach(t.Context(), b, 0); err != nil || reach.Fork != 0 {
		t.Error("in the drill's own place:", reach, err)
	}
	writeChain(t, b, real, 10, 0, 20)
	if reach, err := ReadReach(t.Context(), b, 0); err != nil || reach.Fork != 10 {
		t.Error(reach, err)
	}
}

type refusing struct {
	Bucket
	file string
	err  error
}

func (b refusing) Size(ctx context.Context, name string) (int64, error) {
	if name == b.file {
		return 0, b.err
	}
	return b.Bucket.Size(ctx, name)
}

func TestDistantManifestThatCannotBeReadCountsAsLost(t *testing.T) {
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	writeChain(t, b, real, 0, 0, 10, 20)
	writeChain(t, b, real, 20, 0, 30, 40)
	writeChain(t, b, real, 40, 0, 50)
	if _, err := ReadReach(ctx, refusing{b, Name{10, 20}.File(), ErrAway}, 0); !errors.Is(err, ErrAway) {
		t.Error("trouble that may pass gave", err)
	}
	denied := refusing{b, Name{10, 20}.File(), fs.ErrPermission}
	_, err := ReadReach(ctx, denied, 0)
	must(t, err)
	_, err = Prune(ctx, denied, 50)
	must(t, err)
}

func TestRivalIsFoundBeyondTheNextManifest(t *testing.T) {
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	write := func(all *Authors, since int64, times ...int64) { writeChain(t, b, all, since, since, times...) }
	write(real, 0, 10, 20)
	write(real.CloneVT(), 20, 30, 40, 50)
	write(real, 20, 60, 70, 80)
	for at := int64(10); at <= 80; at += 5 {
		if reach, err := ReadReach(ctx, b, at); err != nil || (reach.Fork.Before(at) != 0) != (at > 20) {
			t.Errorf("at %d: %v, %v", at, reach, err)
		}
	}
}

// An earlier release looks for no other writer, and so records no fork.
func TestEarlierReleaseThatGoesOnBesideACopyIsFoundByReaders(t *testing.T) {
	ctx, b := t.Context(), InMemory()
	unsigned := func(since, at int64) {
		must(t, WriteManifest(ctx, b, &Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*Span{{Since: since, Timestamp: at}}}))
	}
	unsigned(0, 10)
	writeChain(t, b, new(Authors), 10, 10, 20, 30)
	unsigned(30, 35) // the releases take turns during an upgrade
	_, err := VerifyPlace(ctx, b, func(int, int) {})
	must(t, err)
	unsigned(10, 40)
	unsigned(40, 50)
	for at, want := range map[int64]Fork{0: 10, 30: 10, 10: 0} {
		if reach, err := ReadReach(ctx, b, at); err != nil || reach.Fork != want {
			t.Errorf("at %d: %v, %v", at, reach, err)
		}
	}
	unsigned(0, 50)
	_, errVerify := VerifyPlace(ctx, b, func(int, int) {})
	if _, err := Prune(ctx, b, 50); !errors.As(err, new(*Rivals)) || !errors.As(errVerify, new(*Rivals)) {
		t.Error(err, errVerify)
	}
}

type archived struct {
	Bucket
	names []Name
}

func (b archived) ReadAt(ctx context.Context, file string, p []byte, offset int64) error {
	if slices.ContainsFunc(b.names, func(n Name) bool { return n.File() == file }) {
		return ErrWithheld
	}
	return b.Bucket.ReadAt(ctx, file, p, offset)
}

// One copy wrote first, and then the other, which had not seen that. No fork is left, and some manifests cannot be read.
// In the control one cluster wrote them all, and looked before each.
func TestManifestThatCannotBeReadStillShowsARace(t *testing.T) {
	shared := []Name{{0, 10}}
	for name, c := range map[string]struct {
		shared, first, second, lost []Name
		// only04 is set if the manifests of 0.3 look just like those of a sound place.
		only04 bool
	}{
		"full backups":                {shared, []Name{{0, 15}}, []Name{{0, 17}}, nil, false},
		"changes":                     {shared, []Name{{10, 15}}, []Name{{10, 17}}, nil, false},
		"changes beside a full one":   {shared, []Name{{10, 15}}, []Name{{0, 17}}, shared, false},
		"two of the second's":         {shared, []Name{{0, 15}}, []Name{{10, 16}, {0, 17}}, nil, false},
		"two, of which one is lost":   {shared, []Name{{0, 15}}, []Name{{0, 16}, {0, 17}}, []Name{{0, 10}, {0, 16}}, true},
		"the place's first":           {nil, []Name{{0, 15}}, []Name{{0, 17}}, nil, true},
		"the second goes on":          {shared, []Name{{10, 13}, {13, 15}}, []Name{{10, 17}, {17, 18}, {18, 19}, {19, 20}}, nil, false},
		"the lost one ends the later": {shared, []Name{{10, 18}}, []Name{{10, 17}}, nil, false},
	} {
		for _, mode := range []string{"race", "race under 0.3", "control", "control under 0.3"} {
			raced, old := strings.HasPrefix(mode, "race"), strings.HasSuffix(mode, "0.3")
			if raced && old && c.only04 {
				continue
			}
			ctx, b, all, seen := t.Context(), InMemory(), new(Authors), int64(1)
			write := func(all *Authors, id uint32, names []Name, succeeds bool) {
				for _, n := range names {
					all.Note(id, "place", n.Timestamp)
					m := &Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp, Spans: []*Span{{Since: n.Since, Timestamp: n.Timestamp}}, Author: id, Authors: all.Carried(n.Since, seen)}
					if !old {
						m.Authors.Accepted = seen
					}
					if must(t, WriteManifest(ctx, b, m)); succeeds {
						seen = n.Timestamp
					}
				}
			}
			write(all, 1, c.shared, true)
			second := map[bool]*Authors{true: all.CloneVT(), false: all}[raced]
			write(all, 3, c.first, !raced)
			write(second, 5, c.second, !raced)
			at := c.second[len(c.second)-1].Timestamp
			place := archived{b, slices.Concat(c.first, c.lost)}
			if reach, err := ReadReach(ctx, place, at); err != nil || (reach.Fork.Before(at) != 0) != raced {
				t.Errorf("%s, %s: the fork is %d: %v", name, mode, reach.Fork, err)
			}
			if reach, err := ReadReach(ctx, place, 10); err != nil || reach.Fork.Before(10) != 0 {
				t.Errorf("%s, %s: the shared time has the fork %d: %v", name, mode, reach.Fork, err)
			}
		}
	}
}

// Two copies each write up to two manifests at any four times, and any of them may be archived.
// A name shows nothing only if it is of a later full backup, or follows one.
func TestNoArchivingHidesARivalThatANameShows(t *testing.T) {
	ctx, times := t.Context(), []int64{12, 14, 16, 18}
	for story := range 81 << 4 { // each time is one copy's, the other's or nobody's, and is of a full backup or of changes
		b, shared, wrote := InMemory(), new(Authors), [2][]Name{}
		writeChain(t, b, shared, 0, 0, 10)
		copies, latest := [2]*Authors{shared.CloneVT(), shared.CloneVT()}, [2]int64{10, 10}
		for i, owners := 0, story>>4; i < len(times); i, owners = i+1, owners/3 {
			if by := owners % 3; by < 2 && len(wrote[by]) < 2 {
				n, id := Name{latest[by] * int64(story>>i&1), times[i]}, uint32(20+by)
				copies[by].Note(id, "place", n.Timestamp)
				m := &Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp, Spans: []*Span{{Since: n.Since, Timestamp: n.Timestamp}}, Author: id, Authors: copies[by].Carried(n.Since, latest[by])}
				m.Authors.Accepted, wrote[by], latest[by] = latest[by], append(wrote[by], n), n.Timestamp
				must(t, WriteManifest(ctx, b, m))
			}
		}
		for by, own := range wrote {
			others := wrote[1-by]
			for _, n := range own {
				if len(others) == 0 || others[0].Full() && others[0].Timestamp > own[0].Timestamp {
					continue
				}
				for _, lost := range [][]Name{nil, others[:1], others[1:], others} {
					if reach, err := ReadReach(ctx, archived{b, lost}, n.Timestamp); err != nil || reach.Fork.Before(n.Timestamp) == 0 {
						t.Fatalf("%v beside %v, with %v archived: %v passes: %v", own, others, lost, n, err)
					}
				}
			}
		}
	}
}

// A drill's own place has been copied into the real one, and its first backup archived. Only its later full backups know the earlier times.
func TestChangesAreRefusedIfTheirFullBackupHasARival(t *testing.T) {
	b, real := InMemory(), new(Authors)
	writeChain(t, b, real, 0, 0, 10)
	drill := real.CloneVT()
	writeChain(t, b, real, 10, 10, 12)
	writeChain(t, b, drill, 10, 0, 14, 16)
	writeChain(t, b, drill, 16, 0, 18, 20, 22)
	for _, at := range []int64{18, 20, 22} {
		if reach, err := ReadReach(t.Context(), archived{b, []Name{{0, 14}}}, at); err != nil || reach.Fork != 10 {
			t.Errorf("at %d: %v, %v", at, reach, err)
		}
	}
}
