package store

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// connection stands for a client's: it keeps nothing of a response but its encoding.
type connection struct {
	out      []byte
	ends     []int
	requests []arena.Request
}

func (c *connection) Respond(r *seampb.Response) {
	size := r.SizeVT()
	c.out = slices.Grow(c.out, size)[:len(c.out)+size]
	r.MarshalToSizedBufferVT(c.out)
	c.ends = append(c.ends, len(c.out))
}

func (c *connection) RespondAll(answers []admission.Answer) {
	for _, a := range answers {
		a.To.Respond(a.Response)
	}
}

func (c *connection) submit(t testing.TB, s *steppedStore, encoded [][]byte) {
	c.out, c.ends, c.requests = c.out[:0], c.ends[:0], c.requests[:0]
	for _, data := range encoded {
		request, ok := arena.Decode(data)
		if !ok {
			t.Fatal("a request got no room")
		}
		c.requests = append(c.requests, request)
	}
	s.SubmitIn(c.requests, c)
}

// exchange returns the responses to some requests, in their order.
func (c *stepped) exchange(s *steppedStore, requests []*seampb.Request) []*seampb.Response {
	conn, responses, start := new(connection), make([]*seampb.Response, len(requests)), 0
	conn.submit(c.t, s, encodeEach(requests))
	if !c.runUntil(5*time.Second, func() bool { return len(conn.ends) == len(requests) }) {
		c.t.Fatalf("%d of %d requests were answered", len(conn.ends), len(requests))
	}
	for _, end := range conn.ends {
		r := new(seampb.Response)
		if err := r.UnmarshalVT(conn.out[start:end]); err != nil || r.Error != nil {
			c.t.Fatal(err, r)
		}
		responses[r.Tag], start = r, end
	}
	return responses
}

func encodeEach(requests []*seampb.Request) (encoded [][]byte) {
	for i, r := range requests {
		r.Tag = uint64(i)
		data, _ := r.MarshalVT()
		encoded = append(encoded, data)
	}
	return encoded
}

func forEachKey(request func(key string) *seampb.Request) (requests []*seampb.Request) {
	for i := range 100 {
		requests = append(requests, request("key"+strconv.Itoa(i)))
	}
	return requests
}

func (c *stepped) servingStore() *steppedStore {
	c.run(2 * time.Second)
	for _, s := range c.stores {
		if s.index.holder([]byte("key")).View().Serving {
			return s
		}
	}
	c.t.Fatal("no store leads")
	return nil
}

func TestRequestsInRoomsGetTheirOwnAnswers(t *testing.T) {
	c := newStepped(t)
	leader := c.servingStore()
	for round := range 3 {
		value := func(round int, key string) string {
			return key + strings.Repeat(strconv.Itoa(round), int(key[len(key)-1]-'0')*200)
		}
		writes := forEachKey(func(key string) *seampb.Request {
			request := put(key, strconv.Itoa(round))
			request.Write.Mutation.Value, request.Write.WantPrevious = []byte(value(round, key)), true
			return request
		})
		for i, r := range c.exchange(leader, writes) {
			if key := string(writes[i].Write.Key); round > 0 && string(r.Item.GetValue()) != value(round-1, key) {
				t.Fatalf("a write to %s found %v", key, r.Item)
			}
		}
		for _, witnessed := range []bool{false, true} {
			reads := forEachKey(func(key string) *seampb.Request {
				return &seampb.Request{Read: &seampb.Read{Key: []byte(key), Witnessed: witnessed}}
			})
			for i, r := range c.exchange(leader, reads) {
				if key := string(reads[i].Read.Key); string(r.Item.GetValue()) != value(round, key) || (r.Claim != nil) != witnessed {
					t.Fatalf("a read of %s got %v", key, r)
				}
			}
		}
	}
}

// A local caller keeps the very response that it is given.
func TestResponseWithoutARoomIsNeverUsedAgain(t *testing.T) {
	c := newStepped(t)
	leader := c.servingStore()
	var kept, copies []*seampb.Response
	for i := range 20 {
		request := put("key", strconv.Itoa(i))
		request.Write.WantPrevious = true
		leader.Submit([]*seampb.Request{request}, responder(func(r *seampb.Response) { kept, copies = append(kept, r), append(copies, r.CloneVT()) }))
		c.exchange(leader, []*seampb.Request{put("other", strconv.Itoa(i))})
	}
	if len(kept) < 19 || !slices.EqualFunc(kept, copies, (*seampb.Response).EqualVT) {
		t.Errorf("%v became %v", copies, kept)
	}
}
