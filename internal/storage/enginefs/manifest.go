package enginefs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy has its manifest's number, and sorts before all manifests.
const manifestPrefix, copyPrefix = "MANIFEST-", "MANIFEST-0-copy-"

// manifestFS keeps each manifest twice, since no other store has it, and the engine cannot open without it (R21).
//
// A record goes to the copy once it is durable in the manifest, and is durable in both before Pebble relies on it.
// So no crash leaves the copy ahead. It is read only if it has every sound record of the manifest and more,
// which shows that the manifest is damaged, and cannot take the engine further back than the manifest would.
type manifestFS struct {
	vfs.FS
	failure *Failure
}

func (m manifestFS) Unwrap() vfs.FS { return m.FS }

// copyOf returns "" unless the file is a manifest.
func (m manifestFS) copyOf(name string) string {
	if number, ok := strings.CutPrefix(m.PathBase(name), manifestPrefix); ok {
		return m.PathJoin(m.PathDir(name), copyPrefix+number)
	}
	return ""
}

// List shows a copy as its manifest, so that Pebble removes it even if it is alone.
func (m manifestFS) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	for i, name := range names {
		names[i] = strings.Replace(name, copyPrefix, manifestPrefix, 1)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (m manifestFS) Remove(name string) error {
	if other := m.copyOf(name); other != "" {
		_ = m.FS.Remove(other) // the next run tries again
	}
	return m.FS.Remove(name)
}

func (m manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := m.FS.Create(name, category)
	other := m.copyOf(name)
	if err != nil || other == "" {
		return f, err
	}
	second, err := m.FS.Create(other, category)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &manifestFile{File: f, second: second}, nil
}

func (m manifestFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(m.PathBase(name), optionsPrefix) {
		// Pebble only compares these with its own, and the manifest names the comparer too.
		return vfs.NewMemFile(nil), nil
	}
	other := m.copyOf(name)
	if other == "" {
		return m.FS.Open(name, opts...)
	}
	own, ownErr := readFile(m.FS, name)
	second, secondErr := readFile(m.FS, other)
	for _, err := range []error{ownErr, secondErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if has, more := soundRecords(own), soundRecords(second); len(more) > len(has) && slices.EqualFunc(has, more[:len(has)], bytes.Equal) {
		m.failure.Outlived(damaged("%s has %d sound records, and its copy has %d", name, len(has), len(more)))
		return vfs.NewMemFile(second), nil
	}
	if ownErr != nil {
		return nil, ownErr
	}
	return vfs.NewMemFile(own), nil
}

// soundRecords returns those that Pebble would read.
func soundRecords(manifest []byte) (records [][]byte) {
	for all := record.NewReader(bytes.NewReader(manifest), 0); ; {
		next, err := all.Next()
		if err != nil {
			return records
		}
		content, err := io.ReadAll(next)
		if err != nil {
			return records
		}
		records = append(records, content)
	}
}

type manifestFile struct {
	vfs.File
	second   vfs.File
	unsynced []byte
}

func (f *manifestFile) Write(p []byte) (int, error) {
	f.unsynced = append(f.unsynced, p...)
	return f.File.Write(p)
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	_, err := f.second.Write(f.unsynced)
	f.unsynced = nil
	return errors.Join(err, f.second.Sync())
}

func (f *manifestFile) Close() error { return errors.Join(f.File.Close(), f.second.Close()) }
