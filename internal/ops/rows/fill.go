package rows

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
)

// A batch's writes are all in flight at once.
const batchRows, batchBytes = 4096, 4 << 20

// Filler writes rows with the same effect as if it did so one by one. They are ordinary writes, so backups
// see them, and they are not atomic together. It is for one goroutine.
type Filler struct {
	Client *client.Client
	// Overwrite replaces the values of keys that have one. It is off by default, so that a repeat or a wrong file destroys
	// nothing. Give it to correct keys.
	Overwrite bool
	// NoUndoBefore, unless it is 0, is somebody's word that no row's delete was undone before that time.
	NoUndoBefore int64
	// Progress, if set, is called after each batch.
	Progress func()
	// Report is told of each lost value that is not back, one call at a time.
	Report func(Loss)

	// Written, Kept and Lost count the rows that were written, those whose keys had a value, and those that were reported.
	// Renumbered counts the counters that were written without their versions. Flush makes them exact.
	Written, Kept, Lost, Renumbered uint64

	// version is the cluster's, once a row has needed it.
	version  version.Version
	inFlight sync.WaitGroup
	keys     map[string]bool
	last     []byte
	bytes    int
	mu       sync.Mutex
	err      error
}

// Put keeps the row. An error may be that of an earlier one.
func (f *Filler) Put(ctx context.Context, row Row) error {
	again := f.keys[string(row.Key)]
	if f.keys == nil || len(f.keys) >= batchRows || f.bytes >= batchBytes || again {
		if err := f.Flush(); err != nil {
			return err
		}
	}
	f.keys[string(row.Key)], f.bytes = true, f.bytes+len(row.Key)+len(row.Value)
	if f.version == 0 && (row.Modified != 0 || row.Version > 1) {
		v, err := client.ClusterVersion(ctx, f.Client)
		if err != nil {
			return err
		}
		f.version = v
	}
	// Of the values that a key has lost, the latest comes first, and no other may replace it.
	earlier := row.DeletedAt != 0 && bytes.Equal(row.Key, f.last)
	overwrite := f.Overwrite && !earlier
	f.last = row.Key
	if row.DeletedAt != 0 && row.Modified != 0 && !overwrite {
		f.inFlight.Go(func() { f.note(row, f.revive(ctx, row)) })
		return nil
	} else if earlier {
		f.note(row, Superseded)
		return nil
	}
	f.inFlight.Add(1)
	f.Client.Go(ctx, client.OpMutate(row.Key, f.putOf(row, overwrite)), func(_ client.Result, err error) {
		f.note(row, err)
		f.inFlight.Done()
	})
	return nil
}

func (f *Filler) canRevive() bool { return f.version >= version.Five }

func (f *Filler) putOf(row Row, overwrite bool) *seampb.Mutation {
	put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: row.Value}
	if !overwrite {
		put.Conditions = []*seampb.Condition{client.VersionIs(0)}
	}
	if row.Version > 1 && f.canRevive() {
		put.LeastVersion = row.Version
	}
	if row.Modified != 0 && f.canRevive() {
		put.Created = row.revivedAt()
	}
	return put
}

// note counts what became of a row.
func (f *Filler) note(row Row, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	why, lost := errors.AsType[Cause](err)
	switch {
	case err == nil:
		f.Written++
		if hasSequence(row.Item) && !f.canRevive() {
			f.Renumbered++
		}
	case lost:
		f.Lost++
		f.Report(Loss{row, why, f.dateOf(row)})
	case errors.Is(err, client.ErrConditionFailed):
		f.Kept++
	case f.err == nil || errors.Is(err, client.ErrUnknownOutcome):
		f.err = fmt.Errorf("writing %.100q: %w", row.Key, err)
	}
}

// Flush waits for all that has been put.
func (f *Filler) Flush() error {
	f.inFlight.Wait()
	if f.keys, f.bytes = map[string]bool{}, 0; f.Progress != nil {
		f.Progress()
	}
	return f.err
}
