package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A forger is an intruder that sends requests by hand, with some of their fields changed at random.
// The checker shows what they do to the others' keys, and the forger itself what it learns of them.
type forger struct {
	*intruder
	sent, accepted atomic.Int64
	leak           atomic.Pointer[error]
}

// othersValue matches a label, which only the recorded clients write.
var othersValue = regexp.MustCompile(`v\d+x\d+ `)

// forgerScript has a forger at work throughout a storm.
func forgerScript() Script {
	const duration = time.Minute
	return Script{nodes: 3, secure: true, settings: StormSettings, demands: stormDemands(duration), play: func(r *run) error {
		in, err := r.newIntruder()
		if err != nil {
			return err
		}
		r.startWorkload()
		r.startReshaping()
		f := &forger{intruder: in}
		stop := f.repeatedly(2*len(f.conns), func(ctx context.Context, caller int) {
			f.converse(ctx, seampb.NewKVClient(f.conns[caller%len(f.conns)]), r.random(uint64(r.serial.Add(1))))
		})
		err = r.dealNamed([]string{"kill", "kill-all", "pause", "partition", "flap", "reboot-all", "wipe", "lasting-cut"}, duration)
		stop()
		return errors.Join(err, f.verdict())
	}}
}

func (f *forger) verdict() error {
	f.measure("%d of %d forged requests were accepted", f.accepted.Load(), f.sent.Load())
	if leak := f.leak.Load(); leak != nil {
		return *leak
	}
	return expect(f.accepted.Load() > 0, "no forged request was accepted, so nothing was shown")
}

// converse sends until the stream breaks.
func (f *forger) converse(ctx context.Context, kv seampb.KVClient, rng *rand.Rand) {
	stream, err := kv.Stream(ctx)
	if err != nil {
		return
	}
	f.background.Go(func() {
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			for _, resp := range batch.Responses {
				f.examine(resp)
			}
		}
	})
	for err == nil {
		req := f.sound(rng)
		for range rng.IntN(4) {
			f.alter(rng, req.ProtoReflect())
		}
		f.sent.Add(1)
		err = errors.Join(stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}}), sleep(ctx, 2*time.Millisecond))
	}
}

func (f *forger) examine(resp *seampb.Response) {
	if resp.Error == nil {
		f.accepted.Add(1)
	}
	// Any client learns the keys at which ranges begin, and some keys end in a label.
	for _, route := range []*seampb.Route{resp.Error.GetRoute(), resp.Replica.GetRoute()} {
		if d := route.GetRange(); d != nil {
			d.Start, d.End = nil, nil
		}
	}
	if raw, _ := resp.MarshalVT(); othersValue.Match(raw) {
		f.leak.CompareAndSwap(nil, new(fmt.Errorf("a limited client was told another's value: %.500v", resp)))
	}
}

func (f *forger) ownKey(rng *rand.Rand) []byte { return fmt.Append(nil, f.near, rng.IntN(6)) }

// sound returns a request that is within the forger's prefix. Some are steps, which only a node may send.
func (f *forger) sound(rng *rand.Rand) *seampb.Request {
	key, end, now := f.ownKey(rng), []byte(f.near+"~"), time.Now()
	w := &seampb.Write{Key: key, Mutation: &seampb.Mutation{}, Nonce: 1 + rng.Uint64N(16), Born: now.Truncate(time.Second).UnixNano(), WantPrevious: true}
	session := &seampb.Session{Home: key, Nonce: w.Nonce, Opened: w.Born}
	put := steps.AppendChange(nil, steps.Change{Timestamp: seampb.CommitFrom(now.UnixNano()), Value: []byte("1"), Writes: 1})
	parts := steps.AppendPart(nil, steps.Part{Extent: steps.Extent{Key: key}, Grant: w.Born - 1, Through: seampb.CommitFrom(now.UnixNano()), Changes: put})
	switch rng.IntN(12) {
	case 8, 9, 10, 11:
		t := &seampb.Txn{
			Checks:    []*seampb.Check{{Key: f.ownKey(rng), Condition: &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_Relation(rng.IntN(4))}}},
			Then:      []*seampb.Step{{Kind: seampb.Step_Kind(rng.IntN(5)), Key: key, WantValue: true}},
			Otherwise: []*seampb.Step{{Key: key, End: end, WantValue: true}},
			RequestId: fmt.Append(nil, f.near, rng.Uint64()),
		}
		return &seampb.Request{Txn: &seampb.TxnRequest{Txn: t, Timeout: int64(time.Second)}}
	case 0:
		return &seampb.Request{Read: &seampb.Read{Key: key, End: end, Shape: seampb.Read_Shape(rng.IntN(6)), Mode: seampb.Read_Mode(2 * rng.IntN(2))}}
	case 1, 2:
		w.Nonce, w.Mutation = rng.Uint64()|1, &seampb.Mutation{Kind: seampb.Mutation_Kind(rng.IntN(6)), Value: []byte("1"), End: end}
	case 3:
		w.Step = &seampb.SessionStep{Session: session, Locks: steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: key}, Flags: steps.WantsValue})}
	case 4, 5, 6:
		w.Step = &seampb.SessionStep{Kind: seampb.SessionStep_Kind(rng.IntN(5)), Session: session, Parts: parts, Batch: 1}
	default:
		return &seampb.Request{Reminder: &seampb.Reminder{Session: session, Parts: parts}}
	}
	return &seampb.Request{Write: w}
}

// alter changes one field, which is mostly in a part that the message has already.
func (f *forger) alter(rng *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	field := fields.Get(rng.IntN(fields.Len()))
	for tries := 0; tries < 8 && field.Message() != nil && !m.Has(field); tries++ {
		field = fields.Get(rng.IntN(fields.Len()))
	}
	switch {
	case field.IsList() && field.Message() == nil:
		m.Mutable(field).List().Append(f.oddValue(rng, field.Kind()))
	case field.IsList():
		list := m.Mutable(field).List()
		if list.Len() == 0 || rng.IntN(4) == 0 {
			list.AppendMutable()
		}
		f.alter(rng, list.Get(rng.IntN(list.Len())).Message())
	case field.Message() != nil:
		f.alter(rng, m.Mutable(field).Message())
	default:
		m.Set(field, f.oddValue(rng, field.Kind()))
	}
}

func (f *forger) oddValue(rng *rand.Rand, kind protoreflect.Kind) protoreflect.Value {
	now := time.Now().UnixNano()
	numbers := []int64{0, 1, 2, -1, math.MaxInt64, math.MinInt64, int64(time.Hour), now, now + int64(3*time.Second), now + int64(time.Hour), now - int64(time.Hour)}
	switch n := numbers[rng.IntN(len(numbers))]; kind {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(rng.IntN(4) > 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rng.IntN(8) - 1))
	case protoreflect.BytesKind:
		theirs := []byte(f.laneKey(0, "account", rng.Int64N(accountsInLane)))
		return protoreflect.ValueOfBytes([][]byte{{}, f.ownKey(rng), f.ownKey(rng), []byte(f.near + "~"), theirs, []byte(f.prefix + "~"), {0xff}}[rng.IntN(7)])
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(string(f.ownKey(rng)))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(n))
	case protoreflect.Sint32Kind, protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(n))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(n))
	default:
		return protoreflect.ValueOfInt64(n)
	}
}
