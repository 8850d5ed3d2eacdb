//go:build unix

package eval

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// ledgerWorker owns some of the accounts, their journals, and a tail.
type ledgerWorker struct {
	*ledger
	batch  *mvcc.Batch
	rnd    *rand.Rand
	prefix string
	noise  []byte
	ranges []ledgerRange // the last is the tail's
	// versions counts the writes to each account's record, and then to its balance.
	versions      []int32
	entries       int
	now, stepTime int64
	due           [][]pastRead // by step
	took          []time.Duration
	scanning      time.Duration

	write    seampb.Write
	mutation seampb.Mutation
	lookup   seampb.Read
	response seampb.Response
}

type ledgerRange struct {
	State
	track *mvcc.Track
	// collected is what its last collection left, until the worker has seen it.
	collected atomic.Pointer[mvcc.Tally]
}

// ledgerKey is an index of versions, or the negated number of a journal entry.
type ledgerKey int

// pastRead is a follower read, and its answer as noted at the time.
type pastRead struct {
	key     ledgerKey
	version int32
	at      int64
}

func newLedgerWorker(l *ledger, id int) *ledgerWorker {
	accounts := ledgerAccounts / *ledgerScale / ledgerWorkers
	w := &ledgerWorker{
		ledger: l, batch: l.engine.NewBatch(), rnd: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		prefix:   fmt.Sprintf("ledger/5eed5eed5eed/acct/%d", id),
		noise:    make([]byte, 8<<20),
		ranges:   make([]ledgerRange, accounts/rangeAccounts+2),
		versions: make([]int32, 2*accounts),
		now:      time.Now().UnixNano(),
		stepTime: int64(time.Second) * int64(*ledgerScale) * stepWrites * ledgerWorkers / ledgerWrites,
	}
	w.due = make([][]pastRead, 6*int64(time.Second)/w.stepTime)
	for i := range w.noise {
		w.noise[i] = '0' + byte(w.rnd.IntN(64))
	}
	for i := range w.ranges {
		w.ranges[i].track = mvcc.NewTrack(fmt.Appendf(nil, "p%d%07d", id, i))
	}
	return w
}

func (w *ledgerWorker) load() {
	for k := 0; k < len(w.versions); k += 2 {
		if w.send(ledgerKey(k)); k%200 == 0 {
			w.check(w.batch.Commit())
		}
		if k%(len(w.versions)/200*2) == 0 {
			w.engine.Tidy()
		}
	}
	w.check(w.batch.Commit())
}

// locate appends a key to buf, and returns its range.
func (w *ledgerWorker) locate(buf []byte, k ledgerKey) ([]byte, *ledgerRange) {
	account, suffix := int(k/2), [2]string{"", "/bal"}[k&1]
	if k < 0 {
		if account, suffix = int(-k)*2_654_435_761%(len(w.versions)/2), "/j/"; k%4 == 0 {
			account = (len(w.ranges) - 1) * rangeAccounts
		}
	}
	buf = append(strconv.AppendInt(append(buf, w.prefix...), 1e8+int64(account), 10), suffix...)
	if k < 0 {
		buf = strconv.AppendInt(buf, 1e9-int64(k), 10)
	}
	return buf, &w.ranges[account/rangeAccounts]
}

// account draws a record or a balance from a Zipf distribution with exponent 1,
// and scatters the ranks.
func (w *ledgerWorker) account() ledgerKey {
	n := len(w.versions) / 2
	return ledgerKey((int(math.Pow(float64(n), w.rnd.Float64()))-1)*2_654_435_761%n*2 + w.rnd.IntN(3)/2)
}

func (w *ledgerWorker) version(k ledgerKey) int32 {
	if k >= 0 {
		return w.versions[k]
	}
	return min(1, int32(w.entries+1+int(k)))
}

func (w *ledgerWorker) second() {
	began, interval := time.Now(), time.Second*stepWrites*ledgerWorkers/time.Duration(*ledgerRate)
	for i := range time.Second / time.Duration(w.stepTime) {
		time.Sleep(time.Until(began.Add(i * interval)))
		w.round()
		if w.reads(); len(w.took)%*ledgerScans == 0 {
			w.scan()
		}
	}
	for i := range len(w.ranges) - 1 {
		w.considerGC(i)
	}
}

func (w *ledgerWorker) round() {
	start := time.Now()
	w.now += w.stepTime
	for range stepWrites {
		k := w.account()
		if w.rnd.IntN(10) < 4 {
			k = ledgerKey(-w.entries - 1)
		}
		w.batch.SetProgress(w.send(k).track, w.noise[w.rnd.IntN(1000):][:50], 0)
	}
	w.check(w.batch.Commit())
	w.took = append(w.took, time.Since(start))
}

func (w *ledgerWorker) send(k ledgerKey) (r *ledgerRange) {
	w.write.Key, r = w.locate(w.write.Key[:0], k)
	w.write.Born, w.write.Nonce, w.write.Mutation = w.now, w.rnd.Uint64(), &w.mutation
	if *ledgerNamed {
		w.write.RequestId = strconv.AppendUint(w.write.RequestId[:0], w.write.Nonce, 16)
	}
	w.mutation.Kind, w.mutation.Value = seampb.Mutation_PUT, w.noise[w.rnd.IntN(len(w.noise)/2):][:*ledgerValue+w.rnd.IntN(*ledgerValue*3/2+1)]
	if k > 0 && k&1 == 1 {
		w.mutation.Kind, w.mutation.Delta = seampb.Mutation_ADD, 1
	}
	// A node leads a third of its ranges, and only the leader answers.
	var out *seampb.Response
	if w.write.Nonce%3 == 0 {
		out = &w.response
	}
	_, err := Write(w.batch, &r.State, keys.Span{}, Proposal{At: w.now}, &w.write, out)
	if version := w.version(k); err != nil || out != nil && out.Item.GetVersion() != int64(version) {
		w.Errorf("a write to %s found %v, want version %d (%v)", w.write.Key, out, version, err)
	}
	if w.response.Item, w.now = nil, r.Closed; k < 0 {
		w.entries++
	} else {
		w.versions[k]++
	}
	return r
}

func (w *ledgerWorker) reads() {
	step := len(w.took)
	for i := range stepReads {
		k := w.account()
		if w.rnd.IntN(10) == 0 { // an earlier entry, at a distance of any order of magnitude
			k = ledgerKey(-max(1, w.entries - w.rnd.IntN(1<<w.rnd.IntN(20)) / *ledgerScale))
		}
		if read := (pastRead{k, w.version(k), w.now}); (i+step)%2 == 0 {
			w.verify(read)
		} else {
			later := (step + int((2*int64(time.Second)+w.rnd.Int64N(3*int64(time.Second)))/w.stepTime)) % len(w.due)
			w.due[later] = append(w.due[later], read)
		}
	}
	due := &w.due[step%len(w.due)]
	for _, read := range *due {
		w.verify(read)
	}
	*due = (*due)[:0]
}

func (w *ledgerWorker) verify(read pastRead) {
	w.lookup.Key, _ = w.locate(w.lookup.Key[:0], read.key)
	item, err := w.engine.Get(w.lookup.Key, read.at, mvcc.Tombstones{})
	if err != nil || item.GetVersion() != int64(read.version) {
		w.Errorf("a read of %s found %v, want version %d (%v)", w.lookup.Key, item, read.version, err)
	}
}

func (w *ledgerWorker) scan() {
	began, length := time.Now(), 10+w.rnd.IntN(91)
	first := ledgerKey(2 * w.rnd.IntN(len(w.versions)/2-length))
	start, _ := w.locate(nil, first)
	end, _ := w.locate(nil, first+ledgerKey(2*length))
	v, err := w.engine.PinForScan(keys.Span{Start: start, End: end}, mvcc.Tombstones{})
	var out seampb.Response
	if err == nil {
		err = Scan(v, keys.Span{}, w.now, &seampb.Read{Shape: seampb.Read_SCAN, Key: start, Limit: uint32(length)}, &out)
		v.Close()
	}
	if w.scanning += time.Since(began); err != nil || len(out.Items) != length || !bytes.Equal(out.Items[0].Key, start) {
		w.Errorf("a scan from %s found %v (%v)", start, out.Items, err)
	}
}

// considerGC collects a range when a replica would.
func (w *ledgerWorker) considerGC(i int) {
	r, threshold := &w.ranges[i], w.now-ledgerHistory
	if tally := r.collected.Swap(nil); tally != nil {
		r.GarbageBytes += tally.GarbageBytes
		r.GarbageSince = mvcc.Earliest(r.GarbageSince, tally.GarbageSince)
	}
	if !r.WorthCollecting(threshold, ledgerHistory) || threshold < r.GCThreshold+ledgerHistory/2 {
		return
	}
	r.GCThreshold, r.GarbageBytes, r.GarbageSince = threshold, 0, 0
	start, _ := w.locate(nil, ledgerKey(2*i*rangeAccounts))
	end, _ := w.locate(nil, ledgerKey(2*(i+1)*rangeAccounts))
	options := mvcc.GCOptions{Closed: w.now, GCThreshold: threshold, MaxKeys: 2048}
	w.collections <- func() {
		v, err := w.engine.Pin(keys.Span{Start: start, End: end}, mvcc.Tombstones{})
		if err != nil {
			w.Error(err)
			return
		}
		defer v.Close()
		for done := false; !done && err == nil; {
			var g *mvcc.Garbage
			if g, done, err = v.FindGarbage(options); err == nil {
				err = w.engine.Collect(g, r.track)
			}
		}
		w.check(err)
		r.collected.Store(new(v.Tally()))
	}
}
