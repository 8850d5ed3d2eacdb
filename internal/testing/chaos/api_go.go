package chaos

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// goAPI is the Go client, with all its routing and retrying.
type goAPI struct {
	*client.Client
	endpoints []string
}

func dialGo(endpoints []string, secure *tls.Config) (*goAPI, error) {
	c, err := client.New(client.Config{Endpoints: endpoints, TLS: secure, Insecure: secure == nil})
	return &goAPI{c, endpoints}, err
}

func (g *goAPI) name() string { return "go" }

func (g *goAPI) send(ctx context.Context, op *checker.Op) error {
	if op.IsRead() {
		return g.read(ctx, op)
	}
	write := g.write
	if op.Kind == checker.Txn {
		write = g.transact
	}
	err := write(ctx, op)
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		op.Outcome = checker.Refused
		return nil
	case err != nil && !errors.Is(err, client.ErrUnknownOutcome):
		op.Outcome = checker.Failed
	}
	return err
}

func (g *goAPI) read(ctx context.Context, op *checker.Op) error {
	var options []client.ReadOption
	if op.Recent {
		options = append(options, client.Recent())
	} else if op.At != 0 {
		options = append(options, client.At(op.At))
	}
	if op.Snapshot {
		options = append(options, client.Snapshot())
	}
	if op.Local {
		options = append(options, client.PreferNode(g.endpoints[op.Client%len(g.endpoints)]))
	}
	if op.Kind == checker.Scan {
		return g.scan(ctx, op, options)
	}
	result, err := g.Get(ctx, []byte(op.Key), options...)
	if op.TS = result.Timestamp; err == nil && result.Found {
		op.Rows = []checker.Row{newRow([]byte(op.Key), result.Value, result.Modified)}
	}
	return err
}

func (g *goAPI) scan(ctx context.Context, op *checker.Op, options []client.ReadOption) (err error) {
	if op.Counted {
		if op.Total, op.TS, err = g.Count(ctx, []byte(op.Key), []byte(op.End), options...); err != nil {
			return err
		}
		options = append(options, client.AtConfirmed(op.TS))
	}
	limit := client.Limit(max(op.Limit, op.Page))
	if op.Page > 0 {
		options = append(options, client.ForPaging())
	}
	start, end := []byte(op.Key), []byte(op.End)
	next, direction := &start, client.ReadOption{}
	if op.Reverse {
		next, direction = &end, client.Reverse()
		defer func() { slices.Reverse(op.Rows) }()
	}
	for {
		page, err := g.Scan(ctx, start, end, append(options, limit, direction)...)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			op.Rows = append(op.Rows, newRow(item.Key, item.Value, item.Modified))
		}
		if op.TS == 0 {
			op.TS = page.Timestamp
		}
		if op.More = page.More; !op.More || op.Page == 0 {
			return nil
		}
		*next, options = page.Next, []client.ReadOption{client.AtConfirmed(op.TS)}
	}
}

func requestIDOf(op *checker.Op) (id client.WriteOption) {
	if op.Date != 0 {
		return client.DatedRequestID(op.RequestID, op.Date)
	} else if op.RequestID != "" {
		return client.RequestID(op.RequestID)
	}
	return id
}

func (g *goAPI) write(ctx context.Context, op *checker.Op) (err error) {
	key, value := []byte(op.Key), []byte(expand(op.Value))
	id := requestIDOf(op)
	var request client.Op
	switch op.Kind {
	case checker.DeleteSpan:
		op.TS, err = g.DeleteSpan(ctx, key, []byte(op.End), client.ToEnd())
		return err
	case checker.Add:
		options := []client.WriteOption{id}
		if op.Floor != nil {
			options = append(options, client.Floor(*op.Floor))
		}
		request = client.OpAdd(key, op.Delta, options...)
	case checker.Put:
		request = client.OpPut(key, value, client.WithPrevious(), id)
	case checker.Swap:
		request = client.OpCompareAndSwap(key, []byte(expand(op.Expect)), value, client.WithPrevious(), id)
	case checker.Create:
		request = client.OpPutIfAbsent(key, value, client.WithPrevious(), id)
	case checker.Delete:
		request = client.OpDelete(key, client.WithPrevious(), id)
	}
	result, err := g.Do(ctx, request)
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	op.TS, op.Total = result.Timestamp, result.Total
	if op.Kind != checker.Add {
		op.Previous = new(newRow(nil, result.Value, result.Modified))
	}
	return err
}
