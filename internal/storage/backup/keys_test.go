package backup

import (
	"errors"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/seamkv/seam/api/seampb"
)

func TestWritersKeyOpensOutlinesAndNoData(t *testing.T) {
	ctx, plain, name := t.Context(), InMemory(), Name{Timestamp: 9}
	identity, _ := age.GenerateHybridIdentity()
	writer := func() Bucket {
		e, err := NewEncryption([]string{identity.Recipient().String()})
		must(t, err)
		b, err := Encrypting(plain, e)
		must(t, err)
		return b
	}
	job := writer()
	written, err := WriteFile(ctx, job, name.DataPrefix()+"a", func(w *Writer) error {
		w.Begin(&Span{End: []byte("m"), Timestamp: 9})
		_ = w.Put(&seampb.Item{Key: []byte("a"), Modified: 1, Created: 1, Version: 1})
		w.Begin(&Span{Start: []byte("m"), Timestamp: 9})
		return w.Put(&seampb.Item{Key: []byte("z"), Modified: 1, Created: 1, Version: 1})
	})
	must(t, err)
	copied, err := Copied(ctx, job, name)
	if err != nil || len(copied) != 2 || !copied[1].EqualVT(written[1]) {
		t.Fatalf("another owner finds %v, and not %v: %v", copied, written, err)
	} else if other, err := Copied(ctx, writer(), name); err != nil || len(other) > 0 {
		t.Errorf("another job finds %v: %v", other, err)
	} else if err := ReadSpan(ctx, job, copied[0], discard); !errors.Is(err, ErrLocked) || Lost(err) {
		t.Errorf("the writer reads data: %v", err)
	}

	must(t, WriteManifest(ctx, job, &Manifest{Cluster: "c", Timestamp: 9, Spans: copied}))
	head, err := ReadHead(ctx, plain, name)
	must(t, err)
	if size, _ := plain.Size(ctx, written[0].File); size != sizeWith(head.Spans) { // or each check of a place would read all of it
		t.Errorf("the file has %d bytes, and its manifest says %d", size, sizeWith(head.Spans))
	}
	reader, err := WithIdentities(plain, []string{identity.String()})
	must(t, err)
	_, err = VerifyPlace(ctx, reader, func(int, int) {})
	must(t, err)
}

// The second writer comes after the first, or between its look and its mark.
func TestOnlyOneKindOfWriterClaimsAPlace(t *testing.T) {
	identity, _ := age.GenerateHybridIdentity()
	e, err := NewEncryption([]string{identity.Recipient().String()})
	must(t, err)
	for _, kinds := range [][2]*seampb.Encryption{{nil, e}, {e, nil}} {
		for _, between := range []bool{false, true} {
			place, errs := InMemory(), [2]error{}
			claim := func(b Bucket, i int) {
				b, err := Encrypting(b, kinds[i])
				must(t, err)
				errs[i] = ClaimKind(t.Context(), b)
			}
			if between {
				claim(slowMount{place, func() { claim(place, 1) }}, 0)
			} else {
				claim(place, 0)
				claim(place, 1)
			}
			if (errs[0] == nil) == (errs[1] == nil) {
				t.Error(between, errs)
			}
			winner := slices.Index(errs[:], nil)
			b, err := Encrypting(place, kinds[winner])
			must(t, errors.Join(err, WriteManifest(t.Context(), b, &Manifest{Cluster: "c", Timestamp: 1, Spans: []*Span{{Timestamp: 1}}})))
			if between && kinds[winner] == nil {
				if claim(place, winner); !errors.Is(errs[winner], ErrTaken) {
					t.Error("clear text goes beside the mark of encryption:", errs)
				}
				must(t, place.Delete(t.Context(), EncryptedFile))
			}
			claim(place, 0)
			claim(place, 1)
			if errs[winner] != nil || errs[1-winner] == nil {
				t.Error("once it has a file:", between, errs)
			}
		}
	}
}
