package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzDecodeIsUnmarshal(f *testing.F) {
	batch := Encode(&Batch{From: 1, To: 2, Messages: []*Message{{Range: 3}}, Frames: []*Frame{{First: 4, Appends: []byte("five"), Kept: []uint64{6, 1}}, {Acked: []uint64{7, 2}}, {}}})
	for end := range len(batch) + 1 {
		f.Add(slices.Concat(batch, batch[:end]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(Batch), new(Batch)
		err, wanted := got.Decode(data), want.UnmarshalVT(data)
		if wanted != nil && err == nil || err == nil && !proto.Equal(got, want) || err != nil && proto.Unmarshal(data, want) == nil && wanted == nil {
			t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wanted)
		}
		for _, frame := range got.Frames { // for the next input
			frame.Release()
		}
	})
}
