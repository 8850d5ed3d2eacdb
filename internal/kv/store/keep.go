package store

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The copies of diverged replicas are files in this folder of the store, with this suffix.
const (
	DivergedFolder = "diverged"
	DivergedSuffix = ".jsonl"
	// unfinishedSuffix follows that until the file is whole.
	unfinishedSuffix = ".new"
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
	Created  int64  `json:"created,string"`
	Version  int64  `json:"version,string"`
}

// keeper writes the copies. A file gets its name only once it is whole and durable.
type keeper struct {
	fs  vfs.FS
	dir string
}

// dropUnfinished removes what a kill has left. No data is cleared until its copy has its name.
func (k keeper) dropUnfinished() error {
	names, err := k.fs.List(k.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, DivergedSuffix+unfinishedSuffix) {
			err = errors.Join(err, k.fs.Remove(k.fs.PathJoin(k.dir, name)))
		}
	}
	return err
}

func (k keeper) keep(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (string, error) {
	h := DivergedHeader{Range: desc.Id, Start: desc.Start, End: desc.End, At: at, Generation: desc.Generation}
	if err := k.fs.MkdirAll(k.dir, 0o700); err != nil {
		return "", err
	}
	name := k.fs.PathJoin(k.dir, fmt.Sprintf("range-%d-replica-%d", h.Range, replica))
	path := name + DivergedSuffix
	if _, err := k.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		// A snapshot may have replaced the replica's data since the first copy.
		path = fmt.Sprintf("%s-at-%d%s", name, h.At, DivergedSuffix)
	}
	f, err := k.fs.Create(path+unfinishedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	buffered := bufio.NewWriter(f) // which remembers its first error
	lines := json.NewEncoder(buffered)
	_ = lines.Encode(h)
	err = data.Scan(h.At, func(item *seampb.Item) bool {
		return lines.Encode(divergedItem{Key: item.Key, Value: item.Value, Modified: item.Modified, Created: item.Created, Version: item.Version}) == nil
	})
	if err := errors.Join(err, buffered.Flush(), f.Sync(), f.Close()); err != nil {
		return "", errors.Join(err, k.fs.Remove(path+unfinishedSuffix))
	}
	return path, errors.Join(k.fs.Rename(path+unfinishedSuffix, path), diskfile.SyncDir(k.fs, k.dir), diskfile.SyncDir(k.fs, k.fs.PathDir(k.dir)))
}
