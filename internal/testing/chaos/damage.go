package chaos

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

const (
	// damageName is the fault that harms the files of one node. It is dealt only when named.
	damageName = "damage"
	// damageSetting makes memtables so small that a storm's data is flushed and compacted.
	damageSetting = "node.memory=64MiB"
	blockBytes    = 4096
)

// damage harms some file of a node up to three times, so also while it refills. The node
// must come back by itself each time.
func (s strike) damage() error {
	n := s.nodes[0]
	if err := s.awaitWhole(); err != nil {
		return err
	}
	var harms []harm
	for range 1 + s.IntN(3) {
		s.kill(n)
		h, err := s.harmFile(n)
		if err := errors.Join(err, s.start(n), sleep(s.ctx, time.Duration(s.Int64N(int64(s.hold))))); err != nil {
			return err
		}
		harms = append(harms, h)
	}
	// Damage that lay unnoticed until another disk was lost would be beyond the promises.
	s.kill(n)
	for _, h := range slices.Backward(harms) {
		if err := h.mend(); err != nil {
			return err
		}
	}
	if err := errors.Join(s.start(n), s.awaitWhole()); err != nil || !slices.ContainsFunc(harms, harm.hidesOrigin) {
		return err
	}
	return s.noteMissing()
}

// unmendedScript is a storm whose damage is never mended. It all falls on one node, so the
// promises hold however late that node notices.
func unmendedScript() Script {
	const duration = 90 * time.Second
	settings := append(slices.Clone(StormSettings), damageSetting)
	return Script{nodes: 3, settings: settings, demands: workloadDemands(10), play: func(r *run) error {
		deck, err := deckOf("kill", "pause", "partition")
		if err != nil {
			return err
		}
		damage := fault{damageName, false, func(s strike) error {
			n := s.cluster.Node(0)
			s.kill(n)
			_, err := s.harmFile(n)
			return errors.Join(err, s.start(n), s.wait(), s.awaitWhole())
		}}
		r.startWorkload()
		r.startReshaping()
		return r.deal(append(deck, damage, damage, damage), duration)
	}}
}

// A harm is one file's contents before and after.
type harm struct {
	path          string
	before, after []byte
}

// hidesOrigin reports whether the file is one by which a node proves that a store which it set aside was
// its own. Without that proof the store is left to the operator, as a wiped one is.
func (h harm) hidesOrigin() bool {
	return slices.Contains([]string{"CLUSTER", "PEERS", "DAMAGED"}, filepath.Base(h.path))
}

// mend undoes the harm to a table that is still as it was left. Every other file is read at start-up.
func (h harm) mend() error {
	if now, err := os.ReadFile(h.path); err != nil || filepath.Ext(h.path) != ".sst" || !bytes.Equal(now, h.after) {
		return nil
	}
	return os.WriteFile(h.path, h.before, 0)
}

// harmFile picks a kind of file, then a file, then a place before any trailing zeros.
func (s strike) harmFile(n *local.Node) (h harm, err error) {
	kinds, err := filesByKind(n.Dir)
	if err != nil {
		return h, err
	}
	paths := kinds[slices.Sorted(maps.Keys(kinds))[s.IntN(len(kinds))]]
	h.path = paths[s.IntN(len(paths))]
	if h.before, err = os.ReadFile(h.path); err != nil {
		return h, err
	}
	h.after = bytes.Clone(h.before)
	name, used := strings.TrimPrefix(h.path, n.Dir), len(bytes.TrimRight(h.before, "\x00"))
	if used == 0 || s.IntN(6) == 0 {
		s.note("delete %s of %v", name, n)
		return h, os.Remove(h.path)
	}
	switch at := disk.OffParity(name, len(h.before), used-1-s.IntN(min(used, []int{100, used}[s.IntN(2)]))); s.IntN(6) {
	case 0:
		s.note("cut %s of %v at %d of %d", name, n, at, used)
		h.after = h.after[:at]
	case 1:
		s.note("zero the block of %s of %v at %d of %d", name, n, at, used)
		start := at - at%blockBytes
		clear(h.after[start:min(start+blockBytes, len(h.after))])
	case 2, 3:
		// As after a write that was lost, or went astray. The source may be the file itself.
		other, size := paths[s.IntN(len(paths))], blockBytes<<s.IntN(6)
		source, err := os.ReadFile(other)
		if err != nil {
			return h, err
		}
		to := at - at%size
		from, blocks := to, make([]byte, size)
		if other == h.path || s.IntN(2) == 0 {
			from = size * s.IntN(len(source)/size+1)
		}
		s.note("put %d bytes from %d of %s at %d of %s of %v", size, from, filepath.Base(other), to, name, n)
		copy(blocks, source[min(from, len(source)):])
		copy(h.after[to:], blocks)
	default:
		s.note("flip a bit of %s of %v at %d of %d", name, n, at, used)
		h.after[at] ^= 1 << s.IntN(8)
	}
	return h, os.WriteFile(h.path, h.after, 0)
}

// filesByKind groups a data folder's files by their names less any numbers. It leaves out
// what was set aside.
func filesByKind(dir string) (map[string][]string, error) {
	kinds := map[string][]string{}
	return kinds, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case strings.HasPrefix(entry.Name(), "store.aside"):
			return filepath.SkipDir
		case !entry.IsDir():
			kind := disk.KindOf(path)
			kinds[kind] = append(kinds[kind], path)
		}
		return nil
	})
}
