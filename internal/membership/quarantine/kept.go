package quarantine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

const (
	// The first store that is set aside gets this suffix, the next ".aside.2", and so on.
	asideSuffix = ".aside"
	// While there is room, the newest keptStores stay for keptFor, as every copy does.
	keptStores = 3
	keptFor    = 24 * time.Hour
)

// Kept is a store that was set aside, or the copy of a diverged replica.
type Kept struct {
	Path string
	// Span is what it may hold. A damaged store's word on that is worthless, so there it is every key.
	Span  keys.Span
	Bytes int64
	// Since is when it was last written.
	Since time.Time
}

// Kept lists the stores that were set aside, oldest first, and then the copies.
func (f Folder) Kept() (kept []Kept, err error) {
	asides, err := f.asides()
	if err != nil {
		return nil, err
	}
	for _, a := range asides {
		kept = append(kept, Kept{Path: a.path})
	}
	dir := f.FS.PathJoin(f.Store, store.DivergedFolder)
	names, err := f.FS.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if path := f.FS.PathJoin(dir, name); strings.HasSuffix(name, store.DivergedSuffix) {
			kept = append(kept, Kept{Path: path, Span: f.spanOf(path)})
		}
	}
	for i := range kept {
		f.measure(&kept[i], kept[i].Path)
	}
	return kept, nil
}

// Aside lists the stores that were set aside, oldest first.
func (f Folder) Aside() (paths []string, _ error) {
	asides, err := f.asides()
	for _, a := range asides {
		paths = append(paths, a.path)
	}
	return paths, err
}

// Due reports whether the i-th of what Kept returned has been there long enough. Even what
// nothing needs stays for an operator to look at, unless it is piling up or in the way.
func Due(all []Kept, i int, now time.Time, shortOfRoom bool) bool {
	laterStores := 0
	for _, later := range all[i+1:] {
		if !strings.HasSuffix(later.Path, store.DivergedSuffix) {
			laterStores++
		}
	}
	return shortOfRoom || laterStores >= keptStores || now.Sub(all[i].Since) >= keptFor
}

// Delete removes what was kept, if the ranges have confirmed since then that all of its
// span is on a full set of voters which agree and are live. Otherwise it says why not.
func (f Folder) Delete(k Kept, confirmed *inquiry.Tiling, live func(store uint64) bool) error {
	if err := confirmed.Replicated(k.Span, 0); err != nil {
		return err
	}
	ranges, _ := confirmed.Ranges(k.Span) // Replicated has found no gap
	for _, r := range ranges {
		d := r.Route.Range
		if r.Disputed || r.Diverged || slices.ContainsFunc(d.Members, func(m *seampb.Member) bool { return !live(m.Store) }) {
			return fmt.Errorf("range %d has a replica that is in doubt", d.Id)
		}
	}
	if strings.HasSuffix(k.Path, store.DivergedSuffix) {
		if f.held(f.Store) { // one that left a dispute may have had the only right replica
			return errHeld
		}
	} else if !f.released(k.Path, ranges[0].Route.Range.Cluster) {
		return errHeld
	}
	return f.remove(k.Path)
}

// remove takes a store's release last, so that one which is half deleted is still known to be of no use.
func (f Folder) remove(path string) error {
	names, _ := f.FS.List(path) // a copy is one file
	for _, name := range names {
		if name != releaseFile {
			if err := f.FS.RemoveAll(f.FS.PathJoin(path, name)); err != nil {
				return err
			}
		}
	}
	return f.FS.RemoveAll(path)
}

// spanOf returns the keys of a copy, which are all keys if its header cannot be read.
func (f Folder) spanOf(path string) keys.Span {
	file, err := f.FS.Open(path)
	if err != nil {
		return keys.Span{}
	}
	defer file.Close()
	var header store.DivergedHeader
	if json.NewDecoder(file).Decode(&header) != nil {
		return keys.Span{}
	}
	return keys.Span{Start: header.Start, End: header.End}
}

// measure passes over what it cannot read, as this is a bad disk.
func (f Folder) measure(k *Kept, path string) {
	info, err := f.FS.Stat(path)
	if err != nil {
		return
	}
	if info.ModTime().After(k.Since) {
		k.Since = info.ModTime()
	}
	if !info.IsDir() {
		k.Bytes += info.Size()
		return
	}
	names, _ := f.FS.List(path)
	for _, name := range names {
		f.measure(k, f.FS.PathJoin(path, name))
	}
}

type aside struct {
	path   string
	number int
}

// asides returns the stores that were set aside, oldest first.
func (f Folder) asides() (found []aside, err error) {
	dir := f.FS.PathDir(f.Store)
	names, err := f.FS.List(dir)
	for _, name := range names {
		rest, ok := strings.CutPrefix(name, f.FS.PathBase(f.Store)+asideSuffix)
		if number, err := strconv.Atoi(strings.TrimPrefix(cmp.Or(rest, ".1"), ".")); ok && err == nil {
			found = append(found, aside{f.FS.PathJoin(dir, name), number})
		}
	}
	slices.SortFunc(found, func(a, b aside) int { return a.number - b.number })
	return found, err
}
