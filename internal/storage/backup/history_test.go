package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
)

// A scribe writes as one copy of a cluster does, in a place where it sees only its own backups.
type scribe struct {
	*testing.T
	bucket  Bucket
	authors *Authors
	id      uint32
	// whole and last are where its newest whole manifest ends, and its newest of any kind.
	whole, last int64
	receipts    bool
}

type kind int

const (
	full kind = iota
	changes
	inPart
	kinds
)

// write returns the manifest's file. Changes that follow partial manifests complete those first.
func (s *scribe) write(k kind, at int64) string {
	s.authors.Note(s.id, "place", at)
	if k == changes && s.whole < s.last {
		partials, err := PartialsBetween(s.Context(), s.bucket, s.whole, s.last)
		must(s.T, err)
		for _, n := range partials {
			s.put(n, false, n.Since)
		}
	}
	n, accepted := Name{s.last, at}, max(s.last, 1)
	if !s.receipts {
		accepted = max(s.whole, 1)
	}
	if k == full {
		n.Since = 0
	}
	if k != inPart {
		s.whole = at
	}
	s.last = at
	return s.put(n, k == inPart, accepted)
}

func (s *scribe) put(n Name, partial bool, accepted int64) string {
	m := &Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp, Spans: []*Span{{Since: n.Since, Timestamp: n.Timestamp}}}
	if partial {
		m.Spans = []*Span{{End: []byte("m"), Since: n.Since, Timestamp: n.Timestamp}, n.Hole(keys.Span{Start: []byte("m")})}
	}
	if !partial || s.receipts { // release 0.4 signs no partial manifest
		m.Author, m.Authors = s.id, s.authors.Carried(n.Since, accepted)
		m.Authors.Accepted = accepted
	}
	file := Entry{Name: n, whole: !partial}.File()
	must(s.T, writeManifest(s.Context(), s.bucket, file, m))
	if s.receipts {
		must(s.T, WriteReceipt(s.Context(), s.bucket, m, partial))
	}
	return file
}

func (s *scribe) copyAs(id uint32) *scribe {
	c := *s
	c.authors, c.id = s.authors.CloneVT(), id
	return &c
}

func newScribe(t *testing.T, receipts bool) *scribe {
	return &scribe{T: t, bucket: InMemory(), authors: new(Authors), id: 1, receipts: receipts}
}

// without is a place that does not serve some files, or lacks them.
type without struct {
	Bucket
	files []string
	lacks bool
	reads *int
}

func (b without) ReadAt(ctx context.Context, file string, p []byte, offset int64) error {
	if *b.reads++; slices.Contains(b.files, file) {
		return ErrWithheld
	}
	return b.Bucket.ReadAt(ctx, file, p, offset)
}

func (b without) List(ctx context.Context, prefix string) ([]string, error) {
	files, err := b.Bucket.List(ctx, prefix)
	return slices.DeleteFunc(files, func(file string) bool { return b.lacks && slices.Contains(b.files, file) }), err
}

// A story has a shared backup at 10. Each of four later times is one copy's or the other's, and is of any kind.
type story struct {
	bucket Bucket
	// files has those of each time, and raced is set if both copies have written.
	files []string
	raced bool
	// givenUp is set if some copy has written only partial manifests, and a full backup comes after the first, as if its job had given them up.
	givenUp bool
}

var storyTimes = []int64{12, 14, 16, 18}

const stories = 6 * 6 * 6 * 6

func tell(t *testing.T, number int, receipts bool, ids [2]uint32) (s story) {
	shared := newScribe(t, receipts)
	shared.write(full, 10)
	copies := [2]*scribe{shared.copyAs(ids[0]), shared.copyAs(ids[1])}
	for _, at := range storyTimes {
		s.files = append(s.files, copies[number%2].write(kind(number/2)%kinds, at))
		number /= 2 * int(kinds)
	}
	s.bucket, s.raced = shared.bucket, copies[0].last > 10 && copies[1].last > 10
	firstPartial := slices.IndexFunc(s.files, func(file string) bool { return strings.HasPrefix(file, partialPrefix) })
	s.givenUp = (copies[0].whole == 10 || copies[1].whole == 10) && slices.ContainsFunc(s.files[firstPartial+1:], isFull)
	return s
}

func isFull(file string) bool { return strings.HasSuffix(file, "-full") }

func subset(files []string, bits int) (some []string) {
	for i, file := range files {
		if bits>>i&1 == 1 {
			some = append(some, file)
		}
	}
	return some
}

// The copies have their own authors, or share one as those of a running machine do. Any of the manifests are archived, or lost.
func TestEveryRaceShowsWhateverCannotBeRead(t *testing.T) {
	t.Parallel()
	for number := range stories {
		for _, ids := range [][2]uint32{{3, 5}, {1, 1}} {
			s := tell(t, number, true, ids)
			for bits := range 2 << len(s.files) {
				place := without{s.bucket, subset(s.files, bits>>1), bits&1 == 1, new(int)}
				h, err := ReadHistory(t.Context(), place, 0)
				must(t, err)
				v, err := h.judge(t.Context(), place)
				must(t, err)
				if s.raced && (v.rivals == nil || v.rivals.Fork != 10) || !s.raced && (v != verdict{} || *place.reads > 0) {
					t.Fatalf("story %d of the authors %v has %v, and lacks %v: %+v after %d reads", number, ids, s.files, place.files, v, *place.reads)
				}
			}
		}
	}
}

// Release 0.4 wrote no receipts. So a race may be only a doubt, and a sound place may have one, but only if some full backup cannot be read.
func TestNoRaceOfAnEarlierReleasePassesInSilence(t *testing.T) {
	t.Parallel()
	for number := range stories {
		s := tell(t, number, false, [2]uint32{3, 5})
		for bits := range 1 << len(s.files) {
			place := without{s.bucket, subset(s.files, bits), false, new(int)}
			h, err := ReadHistory(t.Context(), place, 0)
			must(t, err)
			v, err := h.judge(t.Context(), place)
			must(t, err)
			mayDoubt := v.doubt != "" && slices.ContainsFunc(place.files, isFull)
			if s.raced && !s.givenUp && v.before(12) == nil && !mayDoubt || !s.raced && (v.rivals != nil || v.doubt != "" && !mayDoubt) {
				t.Fatalf("story %d has %v, and lacks %v: %+v", number, s.files, place.files, v)
			}
		}
	}
}

func TestEveryReaderRefusesARaceThatEndsInAPartialManifest(t *testing.T) {
	for _, receipts := range []bool{true, false} {
		real := newScribe(t, receipts)
		real.write(full, 10)
		drill := real.copyAs(3)
		real.write(changes, 15)
		drill.write(changes, 17)
		drill.write(inPart, 20)
		for _, at := range []int64{0, 15, 17, 19, 20} {
			if reach, err := ReadReach(t.Context(), real.bucket, at); err != nil || reach.Fork != 10 {
				t.Errorf("at %d: %v, %v", at, reach, err)
			}
		}
		tail, err := ReadTail(t.Context(), real.bucket, 10)
		must(t, err)
		if reach, err := tail.Reach(t.Context(), 15); err != nil || reach.Fork != 10 {
			t.Error("a standby:", reach, err)
		} else if _, err := VerifyPlace(t.Context(), real.bucket, func(int, int) {}); !errors.As(err, new(*Rivals)) {
			t.Error("verify:", err)
		}
	}
}

func TestFullBackupAfterAnotherCopysPartialManifestIsRefused(t *testing.T) {
	for _, raced := range []bool{true, false} {
		for _, id := range []uint32{1, 3} {
			real := newScribe(t, false)
			real.write(full, 10)
			writer := real.copyAs(id)
			if real.write(inPart, 15); !raced {
				writer = real.copyAs(id)
			}
			writer.write(full, 20)
			if reach, err := ReadReach(t.Context(), real.bucket, 0); err != nil || (reach.Fork == 10) != raced {
				t.Errorf("raced is %v, and the author %d: %v, %v", raced, id, reach, err)
			}
		}
	}
}

// The job was stopped amid its round at 15, and a new one had looked at the place before that landed.
func TestRoundThatLandsLateIsNoRival(t *testing.T) {
	for _, k := range []kind{full, changes, inPart} {
		s := newScribe(t, true)
		s.write(full, 10)
		files := []string{s.write(k, 15)}
		s.id, s.whole, s.last = 3, 10, 10
		files = append(files, s.write(full, 20))
		s.write(full, 30)
		for bits := range 1 << len(files) {
			if reach, err := ReadReach(t.Context(), without{s.bucket, subset(files, bits), false, new(int)}, 0); err != nil || reach.Fork != 0 || len(reach.Doubts) > 0 {
				t.Errorf("%v, with %v archived: %v, %v", files, subset(files, bits), reach, err)
			}
		}
	}
}

// The drill has pruned its own place, so none of its manifests names the time at which the two parted.
func TestRivalShowsBeyondAPrune(t *testing.T) {
	real := newScribe(t, true)
	real.write(full, 10)
	drill := real.copyAs(3)
	real.id = 5
	real.write(changes, 12)
	real.write(changes, 14)
	drill.bucket = InMemory()
	drill.write(full, 20)
	drill.bucket = real.bucket
	drill.write(full, 30)
	if reach, err := ReadReach(t.Context(), real.bucket, 0); err != nil || reach.Fork != 10 {
		t.Error(reach, err)
	}
}

func verify(t *testing.T, b Bucket) error {
	_, err := VerifyPlace(t.Context(), b, func(int, int) {})
	return err
}

func TestLossOfAnyManifestShows(t *testing.T) {
	for _, last := range []kind{full, changes, inPart} {
		for lost := 1; lost < 4; lost++ {
			s := newScribe(t, true)
			files := []string{s.write(full, 10), s.write(full, 20), s.write(last, 30), s.write(last, 40)}
			must(t, verify(t, s.bucket))
			must(t, s.bucket.Delete(t.Context(), files[lost]))
			if err := verify(t, s.bucket); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("without %s, verify gives %v", files[lost], err)
			}
			im, err := FindSpan(t.Context(), s.bucket, 0, keys.Prefix([]byte("a")))
			if err == nil && im.at != 40 || err != nil && !strings.Contains(err.Error(), "pass --at") {
				t.Errorf("without %s, a restore gives %v, %v", files[lost], im, err)
			}
			if lost == 3 && last != inPart {
				tail, err := ReadTail(t.Context(), s.bucket, 30)
				must(t, err)
				if _, err := tail.Reach(t.Context(), 30); !errors.As(err, new(*Break)) {
					t.Errorf("without %s, a standby finds %v", files[lost], err)
				}
			}
			if _, err := Prune(t.Context(), s.bucket, 100); lost == 3 && last != inPart && !errors.As(err, new(*Break)) {
				t.Errorf("without %s, a prune gives %v", files[lost], err)
			}
		}
	}
}

func TestDataWithoutItsManifestIsAWarningUnlessItsRoundMayBeUnderWay(t *testing.T) {
	for _, c := range []struct {
		receipts bool
		data     Name
		warns    bool
	}{{false, Name{10, 20}, true}, {true, Name{10, 20}, false}, {true, Name{20, 30}, true}, {false, Name{0, 10}, false}} {
		s := newScribe(t, c.receipts)
		s.write(full, 10)
		must(t, WriteMark(t.Context(), s.bucket, c.data.DataPrefix()+"1"))
		if reach, err := ReadReach(t.Context(), s.bucket, 10); err != nil || (len(reach.Doubts) > 0) != c.warns {
			t.Errorf("%+v: %v, %v", c, reach, err)
		}
	}
}

func TestVerifyReadsPartialManifests(t *testing.T) {
	s := newScribe(t, false)
	s.write(full, 10)
	first, second := s.write(inPart, 20), s.write(inPart, 30)
	must(t, s.bucket.Delete(t.Context(), first))
	if err := verify(t, s.bucket); !errors.As(err, new(*Break)) {
		t.Error(err)
	} else if _, err := FindSpan(t.Context(), s.bucket, 0, keys.Prefix([]byte("a"))); !errors.As(err, new(*Break)) {
		t.Error(err)
	}
	must(t, s.bucket.Delete(t.Context(), second))
	must(t, s.bucket.Create(t.Context(), first, func(w io.Writer) error { _, err := fmt.Fprint(w, "decayed"); return err }))
	if err := verify(t, s.bucket); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

// stopsDeleting is a prune that is killed.
type stopsDeleting struct {
	Bucket
	left chan struct{}
}

func (b stopsDeleting) Delete(ctx context.Context, file string) error {
	if _, ok := <-b.left; !ok {
		return errors.New("killed")
	}
	return b.Bucket.Delete(ctx, file)
}

func TestPruneLeavesNoReceiptOfALostManifest(t *testing.T) {
	for deletes, err := 0, io.EOF; err != nil; deletes++ {
		s := newScribe(t, true)
		for i, k := range []kind{full, changes, inPart, changes, full, changes, full} {
			s.write(k, int64(10*(i+1)))
		}
		left := make(chan struct{}, deletes)
		for range deletes {
			left <- struct{}{}
		}
		close(left)
		_, err = Prune(t.Context(), stopsDeleting{s.bucket, left}, 100)
		must(t, verify(t, s.bucket))
		if files, _ := s.bucket.List(t.Context(), ""); err == nil && len(files) != 2 {
			t.Errorf("it has left %v", files)
		}
	}
}

// Two jobs of one cluster have written by turns, under two names for the place. That was long ago, and their files are archived.
func TestArchivedManifestsOfTwoJobsAreNoRivals(t *testing.T) {
	for _, others := range []int{0, maxAuthors} {
		one := newScribe(t, true)
		files := []string{one.write(full, 10)}
		two := *one
		two.id = 3
		for at := int64(12); at < 30; at += 4 {
			files = append(files, one.write(changes, at), two.write(changes, at+2))
		}
		for i := range others {
			two.authors.Note(uint32(10+i), fmt.Sprint(i), int64(100+i))
		}
		two.write(full, 1000)
		reach, err := ReadReach(t.Context(), without{one.bucket, files, false, new(int)}, 0)
		if err != nil || reach.Fork != 0 || (len(reach.Doubts) > 0) != (others > 0) {
			t.Errorf("after %d other backups: %v, %v", others, reach, err)
		}
	}
}

func TestOldestManifestIsLostIfItsDataIsLeft(t *testing.T) {
	s, data := newScribe(t, true), Name{0, 10}.DataPrefix()+"1"
	oldest := s.write(full, 10)
	s.write(full, 20)
	must(t, errors.Join(WriteMark(t.Context(), s.bucket, data), s.bucket.Delete(t.Context(), oldest)))
	if err := verify(t, s.bucket); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
	must(t, s.bucket.Delete(t.Context(), data)) // as a prune of 0.4 does
	must(t, verify(t, s.bucket))
}
