package archive

import (
	"context"
	"errors"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

const (
	// A transaction reads pieceKeys keys under its locks, which takes some milliseconds.
	pieceKeys = 4 << 10
	// mostRuns is how many spans it deletes, where late writes lie between them.
	mostRuns = 32
)

// A sweep deletes the keys that have not been put after a time. It is given only spans in which all such keys are saved.
type sweep struct {
	c  *client.Client
	at int64
}

// delete takes some runs, which had so many keys. If a late write is among them, it goes round that in transactions of half the size.
// So it ends however busy the writers are: a single key is either deleted, or has been put again.
func (s sweep) delete(ctx context.Context, runs []keys.Span, size int) error {
	txn := client.NewTxn().Archival()
	for _, run := range runs {
		if run.Divisible() {
			txn.DeleteSpan(run.Start, run.End, client.If(client.NotPutSince(s.at)))
		} else {
			txn.Delete(run.Start, client.If(client.NotPutSince(s.at)))
		}
	}
	if _, err := s.c.Commit(ctx, txn); !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	type batch struct {
		runs []keys.Span
		size int
	}
	var batches []*batch
	b, adjoins := new(batch), false
	for item, err := range s.c.Iterate(ctx, runs[0].Start, runs[len(runs)-1].End, client.Snapshot(), client.KeysOnly()) {
		if err != nil {
			return err
		} else if item.Modified > s.at {
			adjoins = false
			continue
		}
		if b.size == 0 || b.size >= size/2 || !adjoins && len(b.runs) == mostRuns {
			b, adjoins = new(batch), false
			batches = append(batches, b)
		}
		if !adjoins {
			b.runs = append(b.runs, keys.Span{Start: item.Key})
		}
		b.runs[len(b.runs)-1].End, b.size, adjoins = keys.Next(item.Key), b.size+1, true
	}
	for _, b := range batches {
		if err := s.delete(ctx, b.runs, b.size); err != nil {
			return err
		}
	}
	return nil
}
