package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

const watchInterval = 20 * time.Millisecond

// A watch remembers what the checks that run all the time need.
type watch struct {
	// durable lists, for each write, the nodes that have fsynced it in their log.
	durable map[uint64][]*Node
	// lone marks the writes that began while their key may still have had one voter.
	lone map[uint64]bool
	// descriptors holds each version of each range that anyone has shown.
	descriptors map[[2]uint64]*seampb.Descriptor
}

func newWatch() watch {
	return watch{make(map[uint64][]*Node), make(map[uint64]bool), make(map[[2]uint64]*seampb.Descriptor)}
}

// Every nonce begins with nonceMark, so that a write can be seen to reach a disk
// with no help from the store, and no knowledge of the log's format but how it compresses.
const nonceMark = "\xfeSIM"

func nonce(serial uint32) uint64 {
	return uint64(binary.LittleEndian.Uint32([]byte(nonceMark))) | uint64(serial)<<32
}

// compressedMark begins a compressed entry.
const compressedMark = "\x01\xb2\x06"

// expanded returns what a compressed entry has, if one lies whole at the start of some bytes, and otherwise those.
func expanded(entry []byte) []byte {
	const largest = 16 << 20
	rest, compressed := bytes.CutPrefix(entry, []byte(compressedMark))
	block, _ := protowire.ConsumeBytes(rest)
	if size, err := s2.DecodedLen(block); !compressed || err != nil || size > largest {
		return entry
	}
	plain, err := s2.Decode(nil, block)
	if err != nil {
		return entry
	}
	return plain
}

// stored is told of the bytes that a node has made durable outside its state engine.
func (w *watch) stored(n *Node, data []byte) {
	for w.noteNonces(n, data); ; data = data[1:] {
		i := bytes.Index(data, []byte(compressedMark))
		if i < 0 {
			return
		}
		data = data[i:]
		w.noteNonces(n, expanded(data))
	}
}

func (w *watch) noteNonces(n *Node, data []byte) {
	for {
		i := bytes.Index(data, []byte(nonceMark))
		if i < 0 || len(data) < i+8 {
			return
		}
		nonce := binary.LittleEndian.Uint64(data[i:])
		if !slices.Contains(w.durable[nonce], n) {
			w.durable[nonce] = append(w.durable[nonce], n)
		}
		data = data[i+8:]
	}
}

// replicated reports whether a key has had two voters. It never goes back to one.
func (w *watch) replicated(key []byte) bool {
	for _, d := range w.descriptors {
		if len(d.Voters()) > 1 && d.Span().Contains(key) {
			return true
		}
	}
	return false
}

// checkStored is the first promise, at the moment of an acknowledgement.
func (w *watch) checkStored(nonce uint64) error {
	if n := len(w.durable[nonce]); n == 0 || n == 1 && !w.lone[nonce] {
		return fmt.Errorf("only %d stores have made the write durable", n)
	}
	return nil
}

// checkDescriptor holds R6: a generation of a range has one descriptor.
func (w *watch) checkDescriptor(d *seampb.Descriptor) error {
	if d == nil {
		return nil
	}
	version := [2]uint64{d.Id, d.Generation}
	known := w.descriptors[version]
	if known == nil {
		w.descriptors[version] = d
	} else if !known.EqualVT(d) {
		return fmt.Errorf("one generation is both %s and %s", Describe(known), Describe(d))
	}
	return nil
}

// checkSent judges a batch as it leaves.
func (c *Cluster) checkSent(from *process, p Packet) {
	if c.audit != nil && from.store != nil {
		c.audit.sent(p)
	}
	for i := 0; c.terms != nil && i < len(p.Batch.Messages); i++ {
		if err := c.terms.sent(from, p.Batch.Messages[i]); err != nil {
			c.Failf("%w", err)
		}
	}
}

func (c *Cluster) checkStores() {
	c.ageEarlyDrops(cmp.Or(c.config.CheckEvery, watchInterval))
	for _, n := range c.running() {
		if err := c.checkStore(n); err != nil {
			c.Failf("%s: %w", n.Name, err)
		}
	}
}

func holdsData(info *seampb.ReplicaInfo) bool {
	return info.State == lifecycle.Live.String() || info.State == lifecycle.Frozen.String()
}

func (c *Cluster) checkStore(n *Node) error {
	var owners []*seampb.Descriptor
	for _, info := range n.Store().Replicas() {
		if info.Halted != "" && !c.corrupted {
			return fmt.Errorf("%s has halted at %s", Describe(info.Route.Range), info.Halted)
		}
		if holdsData(info) {
			owners = append(owners, info.Route.Range)
		}
		if err := c.checkTime(info); err != nil {
			return err
		}
	}
	sortByStart(owners)
	if p := n.process; p.member != nil {
		if err := p.checkDirectory(); err != nil {
			return err
		}
	}
	for i, d := range owners {
		if err := c.watch.checkDescriptor(d); err != nil {
			return err
		}
		if i > 0 && keys.Before(d.Start, owners[i-1].End) {
			return fmt.Errorf("%s and %s own the same keys (R7)", Describe(owners[i-1]), Describe(d))
		}
	}

	stats := n.Store().Stats()
	if stats.Disagreements > 0 && !c.corrupted {
		return errors.New("a range's replicas compared their data, and disagree")
	}

	// One snapshot may exceed the budget, or its range could never be sent.
	budget, staged := c.config.Settings.SnapshotBudget, stats.StagedBytes
	c.counts.PeakStaged = max(c.counts.PeakStaged, staged)
	if files, bytes := n.Staged(); bytes > budget+int64(files)*tableOverhead && files > filesOfOneSnapshot {
		return fmt.Errorf("%d bytes are staged in %d files, with a budget of %d (R13)", bytes, files, budget)
	}
	return c.sizes.checkStaged(n.ID(), staged, budget)
}

const (
	// tableOverhead is the most that a table's index and footer add to its data.
	tableOverhead      = 1 << 10
	filesOfOneSnapshot = 1
)

func sortByStart(ranges []*seampb.Descriptor) {
	slices.SortStableFunc(ranges, func(a, b *seampb.Descriptor) int { return bytes.Compare(a.Start, b.Start) })
}
