package backup

import (
	"errors"
	"fmt"
	"testing"
)

func TestBusyPlacePushesOutOnlyItsOwnAuthors(t *testing.T) {
	var all Authors
	quiet := &Manifest{Author: 1, Timestamp: 1}
	all.Note(1, "quiet", 1)
	for i := range 2 * maxAuthors {
		all.Note(uint32(i+2), "busy", int64(i+2))
	}
	if all.Of(quiet) == nil || len(all.Authors) != maxAuthors || all.Latest().Disown(quiet) {
		t.Error("the quiet place's author is not known")
	}
	for i := range maxAuthors {
		all.Note(2, fmt.Sprint(i), 10_000)
	}
	if all.Of(quiet) != nil || all.Disown(quiet) {
		t.Error("an author that was pushed out is not in doubt")
	}
}

// Each copy was killed between its manifest and its second look.
func TestRaceThatNoCopyRecordedIsFoundByReaders(t *testing.T) {
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	write := func(all *Authors, id uint32, at int64) {
		all.Note(id, "place", at)
		must(t, WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: at, Spans: []*Span{{Timestamp: at}}, Author: id, Authors: all.Latest()}))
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

func TestRivalIsFoundBeyondTheNextManifest(t *testing.T) {
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	write := func(all *Authors, since int64, times ...int64) {
		for _, at := range times {
			all.Note(uint32(at), "place", at)
			must(t, WriteManifest(ctx, b, &Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*Span{{Since: since, Timestamp: at}}, Author: uint32(at), Authors: all.Latest()}))
			since = at
		}
	}
	write(real, 0, 10, 20)
	write(real.CloneVT(), 20, 30, 40, 50)
	write(real, 20, 60, 70, 80)
	for at := int64(10); at <= 80; at += 5 {
		if reach, err := ReadReach(ctx, b, at); err != nil || (reach.Fork.Before(at) != 0) != (at > 20) {
			t.Errorf("at %d: %v, %v", at, reach, err)
		}
	}
}
