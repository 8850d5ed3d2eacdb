package store

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The copies of diverged replicas are files in this folder of the store, with this suffix.
const (
	DivergedFolder = "diverged"
	DivergedSuffix = ".jsonl"
)

// DivergedHeader is the first line of such a file. Each further line is a key with its
// value. Bytes are in base 64, and timestamps are decimal strings.
type DivergedHeader struct {
	Range uint64 `json:"range"`
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	At    int64  `json:"at,string"`
	// Generation is the range's.
	Generation uint64 `json:"generation,string"`
}

type divergedItem struct {
	Key      []byte `json:"key"`
	Value    []byte `json:"value"`
	Modified int64  `json:"modified,string"`
}

// keeper writes the copies. A file gets its name only once it is whole and durable.
type keeper struct {
	fs  vfs.FS
	dir string
}

func (k keeper) keep(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (string, error) {
	if err := k.fs.MkdirAll(k.dir, 0o700); err != nil {
		return "", err
	}
	name := k.fs.PathJoin(k.dir, fmt.Sprintf("range-%d-replica-%d", desc.Id, replica))
	path := name + DivergedSuffix
	if _, err := k.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		// A snapshot may have replaced the replica's data since the first copy.
		path = fmt.Sprintf("%s-at-%d%s", name, at, DivergedSuffix)
	}
	f, err := k.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	buffered := bufio.NewWriter(f) // which remembers its first error
	lines := json.NewEncoder(buffered)
	_ = lines.Encode(DivergedHeader{desc.Id, desc.Start, desc.End, at, desc.Generation})
	err = data.Scan(at, func(item *seampb.Item) bool {
		return lines.Encode(divergedItem{item.Key, item.Value, item.Modified}) == nil
	})
	if err := errors.Join(err, buffered.Flush(), f.Sync(), f.Close()); err != nil {
		return "", errors.Join(err, k.fs.Remove(path+".new"))
	}
	return path, errors.Join(k.fs.Rename(path+".new", path), syncDir(k.fs, k.dir), syncDir(k.fs, k.fs.PathDir(k.dir)))
}
