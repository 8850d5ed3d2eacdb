package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

// What a write returns may exist nowhere else afterwards. So each call that may write first reserves room for its
// response, and no limit is checked after the change. A few single keys are taken to have the largest
// values, if the node can spare that much. Anything else is read beforehand, to learn its size.

var errNoTime = status.Error(codes.DeadlineExceeded, "seam: the response could not be sent before the deadline, so nothing was changed")

// returned is what one branch of a call may put in its response, nested Txns included.
type returned struct {
	reads  []*pb.RangeRequest
	puts   []*pb.PutRequest
	writes bool
}

// previous is what a write to one key returns.
func previous(key []byte, wanted bool) []returned {
	if !wanted {
		return nil
	}
	return []returned{{reads: []*pb.RangeRequest{{Key: key}}, writes: true}}
}

// returnedBy leaves out a branch that cannot write, since its caller can ask again, and one that reads nothing.
func returnedBy(r *pb.TxnRequest) (branches []returned) {
	for _, ops := range [...][]*pb.RequestOp{r.GetSuccess(), r.GetFailure()} {
		var b returned
		if b.add(ops); b.writes && len(b.reads) > 0 {
			branches = append(branches, b)
		}
	}
	return branches
}

func (b *returned) add(ops []*pb.RequestOp) {
	for _, op := range ops {
		switch r := requestOf(op).(type) {
		case *pb.RangeRequest:
			if !r.CountOnly {
				b.reads = append(b.reads, r)
			}
		case *pb.PutRequest:
			if b.writes, b.puts = true, append(b.puts, r); r.PrevKv {
				b.reads = append(b.reads, &pb.RangeRequest{Key: r.Key})
			}
		case *pb.DeleteRangeRequest:
			if b.writes = true; r.PrevKv {
				b.reads = append(b.reads, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd})
			}
		case *pb.TxnRequest:
			b.add(r.GetSuccess())
			b.add(r.GetFailure())
		}
	}
}

// reserveUnread reserves the most that a response could take, if that is known and can be spared.
func reserveUnread(ctx context.Context, branches []returned) bool {
	most := 0
	for _, b := range branches {
		bytes := 0
		for _, r := range b.reads {
			if !isOneKey(r.Key, r.RangeEnd) {
				return false
			}
			bytes += footprint(r.Key, nil) + client.MaxValueSize
		}
		most = max(most, bytes)
	}
	return rpc.ReserveSpare(ctx, most)
}

// reserve returns an error unless the call may go on to write.
func (s *kvServer) reserve(ctx context.Context, branches []returned) error {
	if reserveUnread(ctx, branches) {
		return nil
	}
	var most int
	var began time.Time
	draft, err := memory.Compose(ctx, time.Now, sleep.For, func(ctx context.Context) error { // so that it waits its turn for room
		most, began = 0, time.Now()
		for _, b := range branches {
			bytes, err := s.measure(ctx, b)
			if err != nil {
				return err
			}
			most = max(most, bytes)
		}
		return nil
	})
	if draft.Release(); err != nil {
		return err
	}
	if deadline, ok := ctx.Deadline(); ok && most > smallResponse && time.Until(deadline) < time.Since(began) { // it must all be read again
		return errNoTime
	}
	if !rpc.Reserve(ctx, most) {
		return errNoMemory
	}
	return nil
}

// measure returns the most that a branch would return now.
func (s *kvServer) measure(ctx context.Context, b returned) (bytes int, _ error) {
	held := claimFor(ctx)
	defer held.release()
	for _, r := range b.reads {
		for _, put := range b.puts {
			if overlap(spanOf(put.Key, nil), spanOf(r.Key, r.RangeEnd)) {
				bytes += footprint(put.Key, put.Value)
			}
		}
		var when []client.ReadOption
		if r.Revision > 0 {
			when = append(when, client.At(r.Revision))
		} else if !isOneKey(r.Key, r.RangeEnd) {
			when = append(when, client.Snapshot())
		}
		err := s.stream(ctx, r, when, func(part *pb.RangeResponse) error {
			bytes += weightOf(part)
			if err := s.budget.checkResponse(bytes); err != nil {
				return err
			}
			return held.resize(min(bytes, int(s.budget.most/2)))
		})
		if err != nil && status.Code(err) != codes.OutOfRange { // which counts only if the Txn comes to it
			return 0, err
		}
	}
	return bytes, nil
}

// committedWithout returns the error of a Txn that has written, and has no response.
func committedWithout(revision int64, why error) error {
	return status.Errorf(mayHaveApplied, "seam: the transaction was committed at revision %d, but has no response: %s", revision, status.Convert(why).Message())
}
