//go:build system

package node_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/raftlog"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// wreck is a cluster whose third node has missed all of the statements.
type wreck struct {
	*testcluster.Cluster
	t       *testing.T
	kv      *client.Client
	written map[string][]byte
}

func newWreck(t *testing.T) *wreck {
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.RangeMergeAfter, s.NodeDeadAfter = time.Hour, time.Hour }})
	return &wreck{Cluster: c, t: t, kv: connect(t, c.Endpoints()[:2], nil), written: map[string][]byte{}}
}

func (w *wreck) write(from, to, round, size int) {
	w.t.Helper()
	for i := from; i < to; i++ {
		_, err := w.kv.Put(w.t.Context(), statementKey(i), blobOf(i, round, size))
		must(w.t, err)
		w.written[string(statementKey(i))] = blobOf(i, round, size)
	}
}

// salvage returns the keys that do not have their last values.
func (w *wreck) salvage(nodes ...int) (result *salvage.Result, lost []string) {
	t := w.t
	t.Helper()
	ctx, dir := t.Context(), t.TempDir()
	var addrs []string
	for _, i := range nodes {
		addrs = append(addrs, w.Node(i).Addr())
	}
	operator := admin.New(addrs, nil)
	defer operator.Close()
	run, err := operator.FindSurvivors(ctx, dir)
	must(t, err)
	if len(run.Survivors) != len(nodes) {
		t.Fatalf("%d stores take part: %v", len(run.Survivors), run.Missing())
	}
	must(t, run.End(ctx))
	result, err = run.Export(ctx, func(string, int, int) {})
	must(t, err)
	must(t, run.Finish(ctx, result, []byte("{}")))
	t.Log(result.Unreadable, result.Sources)
	bucket, err := backup.Open(dir)
	must(t, err)
	manifest, err := backup.ReadManifest(ctx, bucket)
	must(t, err)
	right := map[string]bool{}
	for _, span := range manifest.Spans {
		must(t, backup.ReadSpan(ctx, bucket, span, func(c *backup.Chunk) error {
			for _, v := range c.Versions {
				right[string(v.Key)] = bytes.Equal(v.Value, w.written[string(v.Key)])
			}
			return nil
		}))
	}
	for key := range w.written {
		if isRight, found := right[key]; !isRight && (found || w.written[key] != nil) {
			lost = append(lost, key)
		}
	}
	slices.Sort(lost)
	return result, lost
}

func filesOf(dir, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "store", pattern))
	return paths
}

func flipLogged(t *testing.T, dir string, key int) {
	for _, path := range filesOf(dir, "log/*.log") {
		content, err := os.ReadFile(path)
		must(t, err)
		if at := bytes.Index(content, blobOf(key, 1, 1<<10)); at >= 0 {
			flipBitAt(t, path, at)
			return
		}
	}
	t.Fatal("the log lacks the value")
}

func TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole(t *testing.T) {
	losing := func(patterns ...string) func(*testing.T, string, int) {
		return func(t *testing.T, dir string, node int) {
			for _, path := range filesOf(dir, patterns[node%len(patterns)]) {
				must(t, os.RemoveAll(path))
			}
		}
	}
	flipping := func(t *testing.T, dir string, node int) {
		loseLogParity(t, dir)
		flipLogged(t, dir, 10+20*node)
	}
	for name, harm := range map[string]func(t *testing.T, dir string, node int){
		"a bit of each log": flipping,
		"the logs":          losing("log"),
		"the engines":       losing("state"),
		"their logs":        losing("state/*.log"),
		"a key and a marker": func(t *testing.T, dir string, node int) {
			losing("state/KEY", "state/marker.manifest.*")(t, dir, node)
			losing("log")(t, dir, node) // or they would open
		},
		"the cluster's name": losing("../CLUSTER"),
		"the engines, and a bit of each log": func(t *testing.T, dir string, node int) {
			losing("state")(t, dir, node)
			flipping(t, dir, node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWreck(t)
			w.Stop(2)
			w.write(0, 20, 1, 1<<10)
			must(t, w.kv.Split(t.Context(), statementKey(15)))
			w.write(20, 40, 1, 1<<10)
			for i := range 2 {
				w.Stop(i)
				harm(t, w.Dir(i), i)
			}
			for i := range 3 {
				w.Restart(i)
			}
			result, lost := w.salvage(0, 1, 2)
			if len(lost) > 0 || slices.ContainsFunc(result.Sources, func(s *salvage.Source) bool { return !s.Doubtful() }) {
				t.Errorf("it lost %v, or vouches for a span", lost)
			}
		})
	}
}

func TestStoresWhoseLogsArePutBackGoOn(t *testing.T) {
	t.Parallel()
	w := newWreck(t)
	w.Stop(2)
	w.write(0, 10, 1, 1<<10)
	for _, move := range [][2]string{{"store/log", "away"}, {"away", "store/log"}} {
		for i := range 2 {
			w.Stop(i)
			must(t, os.RemoveAll(filepath.Join(w.Dir(i), move[1])))
			must(t, os.Rename(filepath.Join(w.Dir(i), move[0]), filepath.Join(w.Dir(i), move[1])))
		}
		w.Restart(0)
		w.Restart(1)
	}
	checkStatements(t, w.kv, 10, 1<<10)
}

// The disks work, but for some files, so the stores are taken for lost. No node is restarted once those can be read.
func TestHeldStoresGoOnOnceTheirFilesCanBeRead(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]struct {
		nodes   int
		pattern string
	}{
		"two stores' manifests":    {3, "state/MANIFEST-*"},
		"two stores' tables":       {3, "state/*.sst"},
		"the only node's manifest": {1, "state/MANIFEST-*"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := &scarredDisk{FS: vfs.Default}
			c := testcluster.Start(t, testcluster.Config{Nodes: harm.nodes, Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
			check, ids := write(t, c), make([]uint64, min(harm.nodes, 2))
			for i := range ids {
				ids[i] = c.Node(i).StoreID()
				c.Restart(i) // which flushes
			}
			c.WaitHealthy()
			for i := range ids {
				c.Kill(i)
			}
			for i := range ids {
				for _, path := range filesOf(c.Dir(i), harm.pattern) {
					disk.locked(func() { disk.addScar(path, 0, math.MaxInt64) })
				}
				c.Restart(i)
				eventually(t, "the node to hold its store", func() bool { return c.Node(i).Held() != nil })
			}
			disk.locked(func() { disk.scars = nil })
			for i, id := range ids {
				eventually(t, "the same store to run again", func() bool { return c.Node(i).StoreID() == id })
			}
			check()
		})
	}
}

func TestSalvageRebuildsABadPageFromItsTablesParity(t *testing.T) {
	t.Parallel()
	const size = 16 << 10
	w := newWreck(t)
	w.write(0, 40, 1, size)
	w.awaitApplied(0)
	w.Restart(0) // which flushes
	for i := range 3 {
		w.Stop(i)
	}
	flipBitOf(t, w.Dir(0), blobOf(10, 1, size))
	w.Restart(0)
	if _, lost := w.salvage(0); len(lost) > 0 {
		t.Errorf("it lost %v", lost)
	}
}

// flipBeyondParity damages two pages of a value.
func flipBeyondParity(t *testing.T, dir string, value []byte) {
	path, _, offset := tableWith(t, dir, value)
	flipBitAt(t, path, offset+100)
	flipBitAt(t, path, offset+5000)
}

// The first node's log needs a bad page, the second is lost, and the third is behind.
func TestSalvageKeepsTheWritesBehindABadPage(t *testing.T) {
	const size, large = 16 << 10, 1 << 20
	split := func(w *wreck, key int) { must(w.t, w.kv.Split(w.t.Context(), statementKey(key))) }
	for name, c := range map[string]struct {
		applied, unapplied func(*wreck)
		alone              bool
	}{
		"a long tail": {unapplied: func(w *wreck) { w.write(100, 140, 1, large) }},
		"far behind":  {applied: func(w *wreck) { w.write(100, 140, 1, large) }},
		"two splits":  {applied: func(w *wreck) { split(w, 2); split(w, 5) }},
		"a merge": {applied: func(w *wreck) {
			// The merge drops the right half's log. Its file stays while the log as a whole is mostly live.
			w.write(100, 108, 1, large)
			split(w, 5)
			w.write(30, 35, 3, size)
			_, err := w.kv.Merge(w.t.Context(), statementKey(0))
			must(w.t, err)
		}},
		"no other replica": {alone: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWreck(t)
			w.write(0, 40, 1, size)
			w.Stop(2)
			if c.applied != nil {
				c.applied(w)
			}
			w.awaitApplied(0)
			w.Restart(0)
			w.Stop(0)
			flipBeyondParity(t, w.Dir(0), blobOf(10, 1, size))
			w.Restart(0)
			eventually(t, "the second node to lead", func() bool { return w.kv.TransferLeader(briefly(t), statementKey(10), w.Node(1).StoreID()) == nil })
			w.write(10, 11, 2, size)
			w.write(20, 50, 2, size)
			if c.unapplied != nil {
				c.unapplied(w)
			}
			w.Stop(1)
			if c.alone {
				if result, lost := w.salvage(0); len(lost) > 0 || len(result.Unreadable) == 0 { // the log has a later put of the damaged key
					t.Errorf("it lost %v, or met no damage", lost)
				}
				return
			}
			w.salvage(0) // so that it has ended, and the third cannot catch up by itself
			w.Restart(2)
			if result, lost := w.salvage(2, 0); len(lost) > 0 || slices.ContainsFunc(result.Sources, (*salvage.Source).Doubtful) {
				t.Errorf("it lost %v, or doubts a span", lost)
			}
		})
	}
}

// As "a merge" above, but the first node has freed the right half's log. So the third cannot be brought through the merge.
func TestSalvageKeepsALoggedPutThoughAMergedRangesLogIsFreed(t *testing.T) {
	t.Parallel()
	salvageBehindAFreedMerge(t, 16<<10).requireWhole(t)
}

// So small a value is in a table, whose bad page costs the keys near it. They come from the third node, which cannot vouch for them.
func TestSalvageKeepsLoggedWritesOverABadTableThoughAMergedRangesLogIsFreed(t *testing.T) {
	t.Parallel()
	got := salvageBehindAFreedMerge(t, 20)
	got.requireWhole(t)
	if !slices.ContainsFunc(got.Sources, func(s *salvage.Source) bool { return s.Doubtful() && s.Span().Contains(statementKey(1000)) }) {
		t.Error("the keys near the bad page are in no doubtful span")
	}
}

type salvaged struct {
	*salvage.Result
	lost []string
}

func (s salvaged) requireWhole(t *testing.T) {
	if len(s.lost) > 0 || len(s.Unreadable) == 0 {
		t.Errorf("it lost %v, or met no damage", s.lost)
	}
}

// salvageBehindAFreedMerge damages the value of one key, which lies among some small ones.
func salvageBehindAFreedMerge(t *testing.T, size int) salvaged {
	const key = 1000
	w := newWreck(t)
	w.write(0, 40, 1, 16<<10)
	w.write(key-500, key+500, 1, 20)
	w.write(key, key+1, 4, size)
	w.Stop(2)
	hasFirstMerge := func() (has bool) { // a file that has been freed may keep the bytes, but nothing reads those
		stretches, err := raftlog.ReadStretches(vfs.Default, filepath.Join(w.Dir(0), "store/log"))
		must(t, err)
		for _, s := range stretches[w.Node(0).StoreID()] {
			err := s.Each(s.First(), func(_ uint64, entry []byte) bool {
				has = has || bytes.Contains(entry, blobOf(30, 3, 1<<10))
				return !has
			})
			has = has || err != nil // its file was freed meanwhile, so it is looked for again
		}
		return has
	}
	for round := 3; round == 3 || hasFirstMerge(); round++ { // each leaves more garbage
		if round > 100 {
			t.Fatal("the right half's log is never freed")
		}
		must(t, w.kv.Split(t.Context(), statementKey(5)))
		w.write(30, 35, round, 1<<20)
		_, err := w.kv.Merge(t.Context(), statementKey(0))
		must(t, err)
		w.awaitApplied(0)
	}
	w.Restart(0)
	w.Stop(0)
	for _, path := range filesOf(w.Dir(0), "state/*.sst") { // some may be about to be deleted
		content, err := os.ReadFile(path)
		must(t, err)
		if at := bytes.Index(content, blobOf(key, 4, size)); at >= 0 && !inPack(content[:at], size) {
			flipBitAt(t, path, at)
			flipBitAt(t, path, at+4096)
		}
	}
	w.Restart(0)
	eventually(t, "the second node to lead", func() bool { return w.kv.TransferLeader(briefly(t), statementKey(10), w.Node(1).StoreID()) == nil })
	w.write(key, key+1, 2, size)
	w.change(key + 1)
	w.write(20, 50, 2, 16<<10)
	w.Stop(1)
	w.salvage(0)
	w.Restart(2)
	result, lost := w.salvage(2, 0)
	return salvaged{result, lost}
}

// change deletes a key, and has a transaction put the next and delete the third.
func (w *wreck) change(first int) {
	_, err := w.kv.Delete(w.t.Context(), statementKey(first))
	must(w.t, err)
	_, err = w.kv.Commit(w.t.Context(), client.NewTxn().Put(statementKey(first+1), []byte("changed")).Delete(statementKey(first+2)))
	must(w.t, err)
	for i, value := range [][]byte{nil, []byte("changed"), nil} {
		w.written[string(statementKey(first+i))] = value
	}
}

// awaitApplied waits until a node has applied all that was written.
func (w *wreck) awaitApplied(node int) {
	for _, key := range []int{0, 10} {
		eventually(w.t, "a node to catch up", func() bool {
			_, err := w.kv.Get(briefly(w.t), statementKey(key), client.At(w.kv.Now()), client.OnNode(w.Node(node).Addr()))
			return err == nil
		})
	}
}

func TestOnlyNodeIsSalvagedThoughItsStoreCannotRun(t *testing.T) {
	const size = 16 << 10
	losing := func(name string) func(*wreck) {
		return func(w *wreck) { must(w.t, os.RemoveAll(filepath.Join(w.Dir(0), name))) }
	}
	for name, c := range map[string]struct {
		harm    func(*wreck)
		mayLose int
	}{
		"its log":            {harm: losing("store/log")},
		"its engine":         {harm: losing("store/state")},
		"the cluster's name": {harm: losing("CLUSTER")},
		"a page":             {harm: func(w *wreck) { flipBitOf(w.t, w.Dir(0), blobOf(10, 1, size)) }},
		"two pages":          {harm: func(w *wreck) { flipBeyondParity(w.t, w.Dir(0), blobOf(10, 1, size)) }, mayLose: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lone := testcluster.Start(t, testcluster.Config{Nodes: 1})
			w := &wreck{Cluster: lone, t: t, kv: connect(t, lone.Endpoints(), nil), written: map[string][]byte{}}
			w.write(0, 18, 1, size)
			must(t, w.kv.Split(t.Context(), statementKey(15)))
			w.write(18, 20, 1, size)
			w.Stop(0)
			w.Restart(0) // which flushes
			w.Stop(0)
			c.harm(w)
			w.Restart(0)
			eventually(t, "the node to hold its store", func() bool {
				_, _ = w.kv.Get(briefly(t), statementKey(10)) // which meets the page
				return w.Node(0).Held() != nil
			})
			if w.Node(0).Ready() == nil {
				t.Error("the node is ready")
			}
			result, lost := w.salvage(0)
			if len(lost) > c.mayLose || slices.ContainsFunc(result.Sources, func(s *salvage.Source) bool { return !s.Doubtful() }) {
				t.Errorf("it lost %v, or vouches for a span", lost)
			}
		})
	}
}

// valueFilesWith returns those in which a node has any of some values.
func valueFilesWith(dir string, values ...[]byte) (paths []string) {
	for _, path := range filesOf(dir, "state/VALUES-*") {
		content, _ := os.ReadFile(path)
		if slices.ContainsFunc(values, func(value []byte) bool { return bytes.Contains(content, value) }) {
			paths = append(paths, path)
		}
	}
	return paths
}

// The even keys and the odd ones are in different value files, so the losses of two stores lie among each other.
func TestSalvageKeepsEveryValueThatSomeStoreCanRead(t *testing.T) {
	const count, size = 1200, 600
	var first [2][][]byte
	var older [][]byte
	for i := range count {
		first[i%2] = append(first[i%2], blobOf(i, 1, size))
	}
	for i := 1; i < count; i += 2 {
		older = append(older, blobOf(i, 0, size))
	}
	for name, c := range map[string]struct {
		// loses has the parity of the keys that each of the first two stores loses.
		loses [2]int
		// third has the store take part that has only older values, and logless takes the logs by which it would catch up.
		// rewritten leaves writes to lost keys that only the logs have.
		third, logless, rewritten bool
		// stuck has the third take part in place of the second, and lose the values that its log must write over.
		stuck bool
		lost  int
	}{
		"different ones":                {loses: [2]int{0, 1}},
		"different ones, and then logs": {loses: [2]int{0, 1}, rewritten: true},
		"the same":                      {loses: [2]int{1, 1}, lost: count / 2},
		"the same, beside a third":      {loses: [2]int{1, 1}, third: true},
		"a lender that must borrow":     {loses: [2]int{1, 1}, stuck: true},
		"the same, and the logs":        {loses: [2]int{1, 1}, third: true, logless: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWreck(t)
			for _, at := range []int{300, 600, 900} {
				must(t, w.kv.Split(t.Context(), statementKey(at)))
			}
			flushed := func(node int, values [][]byte) bool {
				w.Stop(node)
				defer w.Restart(node)
				return !slices.ContainsFunc(values, func(value []byte) bool { return valueFilesWith(w.Dir(node), value) == nil })
			}
			each := func(parity, round int) {
				var puts errgroup.Group
				for i := parity; i < count; i += 2 {
					w.written[string(statementKey(i))] = blobOf(i, round, size)
					puts.Go(func() error { _, err := w.kv.Put(t.Context(), statementKey(i), blobOf(i, round, size)); return err })
				}
				must(t, puts.Wait())
			}
			each(1, 0)
			eventually(t, "the third to flush the older values", func() bool { return flushed(2, older) })
			w.Stop(2)
			for parity := range 2 {
				each(parity, 1)
				for i := range 2 {
					eventually(t, "a flush of every value", func() bool { return flushed(i, first[parity]) })
				}
			}
			if c.rewritten {
				w.write(295, 305, 2, size)
			}
			for i, parity := range c.loses {
				w.Kill(i)
				paths := valueFilesWith(w.Dir(i), first[parity]...)
				if c.rewritten {
					paths = append(paths, filesOf(w.Dir(i), "state/*.log")...)
				} else if c.logless {
					paths = append(paths, filesOf(w.Dir(i), "log/*.log")...)
				}
				for _, path := range paths {
					must(t, os.Remove(path))
				}
			}
			for i := 1; c.logless && i < count; i += 2 {
				w.written[string(statementKey(i))] = older[i/2]
			}
			nodes := []int{0, 1}
			if c.third {
				nodes = append(nodes, 2)
			} else if c.stuck {
				nodes = []int{0, 2}
				for _, path := range valueFilesWith(w.Dir(2), older...) {
					must(t, os.Remove(path))
				}
			}
			for _, i := range nodes {
				w.Restart(i)
			}
			result, lost := w.salvage(nodes...)
			if len(lost) != c.lost || len(result.Sources) > 16 || len(result.Unreadable) == 0 {
				t.Errorf("it lost %d keys, where %d could not be read, took %d sources, and passed over %d", len(lost), c.lost, len(result.Sources), len(result.Unreadable))
			}
			for _, key := range lost {
				if !slices.ContainsFunc(result.Sources, func(s *salvage.Source) bool { return s.Span().Contains([]byte(key)) && s.Doubtful() && s.Complete == 0 }) {
					t.Fatalf("nothing says that %s may be lost", key)
				}
			}
		})
	}
}
