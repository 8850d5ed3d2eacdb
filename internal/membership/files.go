package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Both files are a CRC-32 of the rest, one byte of version, and a message.
const (
	identityFile = "CLUSTER"
	recordsFile  = "PEERS"
	fileVersion  = 1
	keySize      = 32
)

var (
	errDamaged = errors.New("damaged file")
	// ErrNewerFormat means that a file was written by a later version.
	ErrNewerFormat = errors.New("written in a newer format than this version of Seam can read")
)

// Saved is what a data folder remembers of its cluster.
type Saved struct {
	identity *Identity
	records  []*Record
}

// Load reads a data folder. A damaged file counts as missing: both can be heard
// again from peers. The caller must not let a store that has replicas, and no
// identity, join whichever cluster it finds.
func Load(disk vfs.FS, dir string) (*Saved, error) {
	id, records := new(Identity), new(Records)
	for name, m := range map[string]message{identityFile: id, recordsFile: records} {
		err := readFile(disk, dir, name, m)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			return nil, err
		}
	}
	if !id.complete() {
		id = nil
	}
	return &Saved{identity: id, records: records.Records}, nil
}

// InCluster reports whether the folder belongs to a cluster.
func (s *Saved) InCluster() bool { return s.identity != nil }

// Peers returns the addresses of the known stores that were not declared gone.
func (s *Saved) Peers() (addrs []string) {
	for _, r := range s.records {
		if r.Facts != nil && !r.gone() {
			addrs = append(addrs, r.Facts.Addr)
		}
	}
	return addrs
}

func (id *Identity) complete() bool { return id.GetCluster() != "" && len(id.Key) == keySize }

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func readFile(disk vfs.FS, dir, name string, m message) error {
	path := disk.PathJoin(dir, name)
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err == nil {
		err = decodeFile(data, m)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeFile(data []byte, m message) error {
	switch {
	case len(data) < 5 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]):
		return errDamaged
	case data[4] > fileVersion:
		return ErrNewerFormat
	}
	return m.UnmarshalVT(data[5:])
}

func encodeFile(version byte, body []byte) []byte {
	rest := append([]byte{version}, body...)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(rest)), rest...)
}

// writeFile replaces a file durably and in one step.
func writeFile(disk vfs.FS, dir, name string, m message) error {
	body, err := m.MarshalVT()
	if err != nil {
		return err
	}
	path := disk.PathJoin(dir, name)
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(encodeFile(fileVersion, body))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	folder, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
