package wire

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func FuzzWritesDecoder(f *testing.F) {
	put := &seampb.Write{Key: []byte("k"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("v"), Otherwise: &seampb.Mutation{Delta: 1}}}
	long, _ := (&Writes{Proposed: 7, Writes: []*seampb.Write{put, put, {Mutation: &seampb.Mutation{}}}}).MarshalVT()
	short, _ := (&Writes{Writes: []*seampb.Write{{Mutation: &seampb.Mutation{Delta: 2}}}}).MarshalVT()
	f.Add(long, short)
	f.Add(short, long)
	f.Add(long, []byte{})
	f.Fuzz(func(t *testing.T, earlier, data []byte) {
		var d WritesDecoder
		_, _ = d.Decode(earlier)
		got, err := d.Decode(data)
		if err != nil {
			return
		}
		var want Writes
		if want.UnmarshalVT(data) != nil || got.Proposed != want.Proposed || len(got.Writes) != len(want.Writes) {
			t.Fatalf("decoded %v, want %v", got, &want)
		}
		for i, w := range want.Writes {
			if w.Mutation == nil {
				w.Mutation = &seampb.Mutation{}
			}
			if !w.EqualVT(got.Writes[i]) {
				t.Fatalf("decoded %v, want %v", got.Writes[i], w)
			}
		}
	})
}
