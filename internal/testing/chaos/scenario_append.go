package chaos

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
)

// appendScript has holders of an append-only certificate race to create the same entries, and try to change them, during a storm.
// Each entry must end in its first version, with the value of the one caller who was told so. Each payment must have its entry.
func appendScript(full bool) Script {
	duration := sized(full, 90*time.Second, 8*time.Second)
	names := sized(full, []string{"kill", "kill-majority", "kill-all", "flap", "stop", "pause", "wipe", "restore", "partition", "mute"}, []string{"kill", "pause"})
	return Script{nodes: 4, secure: true, settings: StormSettings, play: func(r *run) error {
		secure, err := r.issue(certs.Grant{Role: certs.Client, Name: "teller", Prefixes: [][]byte{[]byte("till/")}, AppendOnly: [][]byte{[]byte(entriesPrefix)}})
		if err != nil {
			return err
		}
		native, err := r.dialAs(secure)
		if err != nil {
			return err
		}
		j := &journal{r: r, c: native.Client}
		for _, addr := range r.endpoints {
			conn, err := dialEtcd(addr, secure)
			if err != nil {
				return err
			}
			defer conn.Close()
			j.conns = append(j.conns, conn)
		}
		storm, calm := context.WithCancel(r.ctx)
		defer calm()
		var tellers errgroup.Group
		for i := range uint64(12) {
			tellers.Go(func() error { return j.work(storm, i) })
		}
		r.startWorkload()
		r.startReshaping()
		err = errors.Join(r.dealNamed(names, duration), r.heal())
		if calm(); errors.Join(err, tellers.Wait()) != nil {
			return errors.Join(err, tellers.Wait())
		}
		return j.judge()
	}}
}

const entriesPrefix, tillKey = "till/entries/", "till/total"

type journal struct {
	r     *run
	c     *client.Client
	conns []*etcdAPI
	// next is the entry for which the tellers race. told has the value of each whose creation was acknowledged.
	next, refusals atomic.Int64
	told           sync.Map
	// refused has the values that must be nowhere.
	refused sync.Map
}

// A way is one to write an entry. One that repeats has a request ID. One that pays also adds to the till, and its value begins with "p".
type way struct {
	repeats, pays, forbidden bool
	send                     func(ctx context.Context, via *etcdAPI, key, value string) error
}

func errorOnly[T any](_ T, err error) error { return err }

func (j *journal) ways() []way {
	payment := func(key, value string) *client.Txn {
		return client.NewTxn().Add([]byte(tillKey), 1).Put([]byte(key), []byte(value))
	}
	return []way{
		{send: func(ctx context.Context, _ *etcdAPI, k, v string) error {
			return errorOnly(j.c.Put(ctx, []byte(k), []byte(v)))
		}},
		{repeats: true, send: func(ctx context.Context, _ *etcdAPI, k, v string) error {
			return errorOnly(j.c.Put(ctx, []byte(k), []byte(v), client.RequestID(v)))
		}},
		{pays: true, send: func(ctx context.Context, _ *etcdAPI, k, v string) error {
			return errorOnly(j.c.Commit(ctx, payment(k, v)))
		}},
		{pays: true, repeats: true, send: func(ctx context.Context, _ *etcdAPI, k, v string) error {
			return errorOnly(j.c.Commit(ctx, payment(k, v), client.RequestID(k+v)))
		}},
		{send: func(ctx context.Context, via *etcdAPI, k, v string) error {
			return errorOnly(pb.NewKVClient(via).Put(ctx, &pb.PutRequest{Key: []byte(k), Value: []byte(v)}))
		}},
		{repeats: true, send: func(ctx context.Context, via *etcdAPI, k, v string) error {
			return errorOnly(apipb.NewSeamClient(via).Put(ctx, &apipb.PutRequest{Key: k, Value: &v, RequestId: &v}))
		}},
		{pays: true, repeats: true, send: func(ctx context.Context, via *etcdAPI, k, v string) error {
			return errorOnly(apipb.NewSeamClient(via).Commit(ctx, &apipb.Transaction{RequestId: new(k + v), Operations: []*apipb.Operation{
				{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: tillKey, Amount: new(int64(1))}}},
				{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: k, Value: &v}}},
			}}))
		}},
		{forbidden: true, send: func(ctx context.Context, _ *etcdAPI, k, _ string) error { return errorOnly(j.c.Delete(ctx, []byte(k))) }},
		{forbidden: true, send: func(ctx context.Context, via *etcdAPI, k, _ string) error {
			return errorOnly(pb.NewKVClient(via).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("till/"), RangeEnd: []byte(k + "0")}))
		}},
	}
}

func (j *journal) work(ctx context.Context, teller uint64) error {
	random, ways := j.r.random(60+teller), j.ways()
	for i := 0; sleep(ctx, 5*time.Millisecond) == nil; i++ {
		n, w := j.next.Load(), ways[random.IntN(len(ways))]
		key, value := fmt.Sprintf("%s%07d", entriesPrefix, max(n-random.Int64N(2), 0)), fmt.Sprintf("%d-%d-%0100d", teller, i, 0)
		if w.pays {
			value = "p" + value
		}
		send := func() error {
			call, cancel := context.WithTimeout(j.r.ctx, time.Second)
			defer cancel()
			return w.send(call, j.conns[random.IntN(len(j.conns))], key, value)
		}
		// Only a request ID makes an answer final, whatever became of the attempts before it.
		final := func(err error) bool {
			return err == nil || errors.Is(err, client.ErrAppendOnly) || status.Code(err) == codes.PermissionDenied
		}
		err := send()
		for w.repeats && !final(err) && sleep(ctx, 50*time.Millisecond) == nil {
			err = send()
		}
		if w.repeats && final(err) {
			if again := send(); final(again) && (again == nil) != (err == nil) {
				return fmt.Errorf("the put of %s got %v, and its repeat %v", key, err, again)
			}
		}
		switch {
		case w.forbidden && err == nil:
			return fmt.Errorf("a delete of %s was allowed", key)
		case w.forbidden:
		case err == nil:
			if other, twice := j.told.LoadOrStore(key, value); twice {
				return fmt.Errorf("%s was created as %.20s, and as %.20s", key, other, value)
			}
			j.next.CompareAndSwap(n, n+1)
		case final(err):
			j.refused.Store(value, key)
			if j.refusals.Add(1); key == fmt.Sprintf("%s%07d", entriesPrefix, n) { // its creator may have had no answer
				j.next.CompareAndSwap(n, n+1)
			}
		}
	}
	return nil
}

func (j *journal) judge() error {
	var page client.Page
	if err := await(j.r.ctx, settleLimit, func(ctx context.Context) (err error) {
		page, err = j.c.Scan(ctx, []byte("till/"), []byte("till0"))
		return err
	}); err != nil {
		return err
	}
	found, payments, total := map[any]string{}, 0, 0
	for _, item := range page.Items {
		if string(item.Key) == tillKey {
			total, _ = strconv.Atoi(string(item.Value))
		} else if _, refused := j.refused.Load(string(item.Value)); refused || item.Version != 1 {
			return fmt.Errorf("%s is in version %d, with the value %.20s (refused: %v)", item.Key, item.Version, item.Value, refused)
		} else if found[string(item.Key)] = string(item.Value); item.Value[0] == 'p' {
			payments++
		}
	}
	for key, value := range j.told.Range {
		if found[key] != value {
			return fmt.Errorf("%s was created as %.20s, and holds %.20q", key, value, found[key])
		}
	}
	for _, key := range j.refused.Range {
		if found[key] == "" {
			return fmt.Errorf("a put of %s was refused, and it has no value", key)
		}
	}
	j.r.measure("%d entries were created, %d of them by payments, and %d puts were refused", len(found), payments, j.refusals.Load())
	return errors.Join(expect(total == payments, "the till has %d payments, and the journal %d", total, payments),
		expect(payments > 0 && j.refusals.Load() > 0, "nothing was paid, or nothing refused"))
}
