package eval

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// No collection comes between, as one often does in a cluster.
func TestALoadLandsOnceBeneathAClearedDeletion(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "engine", mvcc.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	b, key := engine.NewBatch(), []byte("k")
	s := &State{Tombstones: mvcc.Tombstones{}.Add(keys.Span{}, 8)}
	err = errors.Join(b.Put(key, mvcc.Version{Timestamp: 9}), b.Commit(), s.Clear(b, keys.Span{}))
	load := &seampb.Load{Versions: []*seampb.Item{{Key: key, Value: key, Created: 1, Modified: 2, Version: 3}}}
	for range 2 {
		_, unwritten := Write(b, s, keys.Span{}, Proposal{}, &seampb.Write{Key: key, Load: load}, nil)
		err = errors.Join(err, unwritten, b.Commit())
	}
	if got, unread := engine.Get(key, 10, s.Tombstones); errors.Join(err, unread) != nil || got.GetVersion() != 3 || s.LiveBytes != mvcc.LiveSize(key, key) {
		t.Fatal(got, s.LiveBytes, err, unread)
	}
}
