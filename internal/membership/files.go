package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/store"
)

// Both files are a CRC-32 of the rest, one byte of version, and a message.
const (
	identityFile = "CLUSTER"
	recordsFile  = "PEERS"
	fileVersion  = 3
	keySize      = 32
	// copiedFile is the File of Records that were read from another file than they were written to.
	copiedFile = "a copy"
	// rereads is how often a read must fail again for a file to count as lost.
	rereads = 4
)

var (
	errDamaged = errors.New("damaged file")
	// ErrNewerFormat means that a file was written by a later version.
	ErrNewerFormat = errors.New("written in a newer format than this version of Seam can read")
)

// Folder is a node's data folder.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// Saved is what a data folder remembers of its cluster.
type Saved struct {
	identity *Identity
	records  *Records
}

// Load reads a data folder. A file that is damaged or cannot be read back counts as
// missing: both can be heard again from peers. It refuses a folder that is fenced.
func Load(disk vfs.FS, dir string) (*Saved, error) {
	if err := checkFence(disk, dir); err != nil {
		return nil, err
	}
	id, records := new(Identity), new(Records)
	for i, m := range []message{id, records} {
		name := []string{identityFile, recordsFile}[i]
		err := readFile(disk, dir, name, m)
		for try := 0; try < rereads && errors.Is(err, syscall.EIO); try++ {
			err = readFile(disk, dir, name, m)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) && !errors.Is(err, syscall.EIO) {
			return nil, err
		}
	}
	// Nobody is let in until a founding is over, so a file that says otherwise is an earlier version. It would found the cluster again.
	if stale := id.Founding && records.Cluster == id.Cluster && len(records.Records) > 1; stale || !id.complete() {
		id = nil
	} else if records.Cluster != id.Cluster {
		records = &Records{Copied: !id.Founding}
	}
	return &Saved{identity: id, records: records}, nil
}

// Identity returns that of the folder's cluster, or nil.
func (s *Saved) Identity() *Identity { return s.identity }

// Copied reports whether the folder's files are not the ones that its last run wrote. The machine's sync counter then proves nothing,
// since the folder may have run elsewhere and been put back. A founder that knows of no other node is excused: it has nobody to record it.
func (s *Saved) Copied(company []string) bool {
	return s.records.File == copiedFile && (len(s.records.Records) > 1 || len(company) > 0)
}

// Moved reports whether some run has found the folder to be a copy, and its ranges have yet to record that.
func (s *Saved) Moved() bool { return s.records.Copied }

// Store returns the one that the folder last ran, or 0.
func (s *Saved) Store() uint64 { return s.records.Store }

// CheckVersion fails unless a process can run at the version that the folder was last used at.
func (s *Saved) CheckVersion(v Versions) error { return v.check(s.records.Version) }

// Affiliation is what the folder's store must belong to.
func (s *Saved) Affiliation() store.Affiliation {
	a := store.Affiliation{Cluster: s.identity.GetCluster(), Lineage: s.identity.GetLineage()}
	if !s.alone() {
		a.History = s.identity.GetHistory()
	}
	return a
}

// alone reports whether the folder is that of a founder who has let nobody in. Any node
// knows only itself for a while, if its list of peers was lost.
func (s *Saved) alone() bool {
	return len(s.records.Records) == 1 && s.records.Store == s.identity.GetFounder()
}

// Peers returns the addresses of the known stores that were not declared gone.
func (s *Saved) Peers() (addrs []string) {
	for _, r := range s.records.Records {
		if r.Facts != nil && !r.gone() {
			addrs = append(addrs, r.Facts.Addr)
		}
	}
	return addrs
}

// Addresses is Peers, by store.
func (s *Saved) Addresses() map[uint64]string {
	addrs := map[uint64]string{}
	for _, r := range s.records.Records {
		if r.Facts != nil && !r.gone() {
			addrs[r.Store] = r.Facts.Addr
		}
	}
	return addrs
}

func (s *Saved) record(store uint64) *Record {
	for _, r := range s.records.Records {
		if r.Store == store {
			return r
		}
	}
	return nil
}

// recordsFor returns what a process may take from the folder. A new store has no use for what the
// last was told, which may have been a copy. It keeps only the addresses.
func (s *Saved) recordsFor(store uint64) (records []*Record) {
	if s.Store() == 0 || s.record(store) != nil {
		return s.records.Records
	}
	for _, r := range s.records.Records {
		records = append(records, &Record{Store: r.Store, Facts: r.Facts})
	}
	return records
}

// Save replaces the folder's list of stores.
func (f Folder) Save(records *Records) error { return writeFile(f.FS, f.Dir, recordsFile, records) }

// ID tells the folder from any copy of it. It is "" where files have no identity.
func (f Folder) ID() string {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return ""
	}
	defer dir.Close()
	return fileID(dir)
}

// Bind durably puts the folder in a cluster.
func (f Folder) Bind(id *Identity) error { return writeFile(f.FS, f.Dir, identityFile, id) }

// RaiseFormat has the builds from before the oldest version refuse the folder, before they touch its store.
// It must come before the store is opened. most is node.max-version, by which an operator keeps the way back open.
func (f Folder) RaiseFormat(s *Saved, most int64) error {
	at := s.records.Version
	if s.identity == nil || at >= version.Oldest {
		return nil
	}
	if 0 < most && most < int64(version.Oldest) {
		return fmt.Errorf("%w, %d, where node.max-version keeps it. This upgrade needs a full stop and cannot be taken back: "+
			"read docs/upgrading.md, and start without that setting", ErrVersion, most)
	}
	if err := f.Bind(s.identity); err != nil || at == 0 { // with no list of peers, it has no version to raise
		return err
	}
	raised := s.records.CloneVT()
	raised.Version = version.Oldest
	return f.Save(raised)
}

// Store is what joining a cluster, or founding one, does to a store.
type Store interface {
	Affiliate(store.Affiliation) error
	// Bootstrap durably creates the first range.
	Bootstrap() error
	Replicas() []*seampb.ReplicaInfo
}

// Install binds the folder to a cluster, unless saved is that identity already, and
// then the store. It finishes a founding, even one that a crash interrupted, and
// returns the identity that others may be told.
func (f Folder) Install(id, saved *Identity, st Store) (*Identity, error) {
	if !id.EqualVT(saved) {
		if err := f.Bind(id); err != nil {
			return nil, err
		}
	}
	if id.Founding {
		if err := f.beginPeers(id); err != nil {
			return nil, err
		}
	}
	if err := st.Affiliate(store.Affiliation{Cluster: id.Cluster, History: id.History, Lineage: id.Lineage}); err != nil || !id.Founding {
		return id, err
	}
	if len(st.Replicas()) == 0 {
		if err := st.Bootstrap(); err != nil {
			return nil, fmt.Errorf("creating the first range: %w", err)
		}
	}
	id = id.CloneVT()
	id.Founding = false
	return id, f.Bind(id)
}

// beginPeers lists the founder alone, unless the folder has a list of its cluster. That comes before the store
// is bound, so that every later crash leaves a founder which is known to have let nobody in.
func (f Folder) beginPeers(id *Identity) error {
	if saved, err := Load(f.FS, f.Dir); err != nil || saved.records.Cluster == id.Cluster {
		return err
	}
	return f.Save(&Records{Cluster: id.Cluster, Store: id.Founder, Records: []*Record{{Store: id.Founder}}})
}

func (id *Identity) complete() bool { return id.GetCluster() != "" && len(id.Key) == keySize }

type message interface {
	proto.Message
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
	if records, ok := m.(*Records); ok && records.File != fileID(f) {
		records.File, records.Copied = copiedFile, true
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
	if err := m.UnmarshalVT(data[5:]); err != nil { // it has the other file's sectors
		proto.Reset(m)
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

func encodeFile(version byte, body []byte) []byte {
	rest := append([]byte{version}, body...)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(rest)), rest...)
}

// writeFile replaces a file durably and in one step.
func writeFile(disk vfs.FS, dir, name string, m message) error {
	path := disk.PathJoin(dir, name)
	return diskfile.ReplaceWith(disk, path, path+".new", func(f vfs.File) ([]byte, error) {
		if records, ok := m.(*Records); ok && records.File != copiedFile { // a copy stays one until its store has run
			records.File = fileID(f)
		}
		body, err := m.MarshalVT()
		return encodeFile(fileVersion, body), err
	})
}

// removeFile deletes a file, if it is there.
func removeFile(disk vfs.FS, dir, name string) error {
	if err := disk.Remove(disk.PathJoin(dir, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
