package plan

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// Or a repeat would find a key in the span, and take the delete for lost.
func TestDeletedSpanLeavesOutTheKeysThatArePutAnew(t *testing.T) {
	var p Plan
	err := p.Make(&seampb.Txn{Ordered: true, Then: []*seampb.Step{
		{Kind: seampb.Step_DELETE, Key: []byte("a"), End: []byte{}}, {Kind: seampb.Step_PUT, Key: []byte("k")}, {Kind: seampb.Step_PUT, Key: []byte("a")},
	}})
	var got string
	for e := range p.Effects(new(seampb.Outcome)) {
		got += fmt.Sprintf("%s-%s:%d ", e.Key, e.End, e.Did)
	}
	if want := "a\x00-k:2 k\x00-:2 k-:1 a-:1 "; got != want || err != nil {
		t.Errorf("got %q (%v), want %q", got, err, want)
	}
}
