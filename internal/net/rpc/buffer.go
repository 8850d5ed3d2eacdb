package rpc

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
)

// passThrough is grpc-go's codec. Calls encode and decode for themselves, since only they know the account.
type passThrough struct{}

func (passThrough) Name() string { return "proto" }

func (passThrough) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{v.(mem.Buffer)}, nil
}

func (passThrough) Unmarshal(data mem.BufferSlice, v any) error {
	data.Ref()
	*v.(*mem.BufferSlice) = data
	return nil
}

const (
	// responseBuffer is large enough that grpc-go says when it is done with one.
	responseBuffer = 2 << 10
	// unsentBytes is what a call takes beside its response, while the client does not read that.
	unsentBytes = 2 << 10
)

var responseBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, responseBuffer)) }}

// encode returns a response that stays on the account until it is written or abandoned.
func (c *conn) encode(response any) (_ mem.Buffer, err error) {
	buf := responseBuffers.Get().(*[]byte)
	if *buf, err = c.s.codec.Append((*buf)[:0], response); err != nil {
		return nil, status.Errorf(codes.Internal, "encoding the response: %v", err)
	}
	if len(*buf) == 0 { // grpc-go keeps no buffer that is empty
		responseBuffers.Put(buf)
		return mem.SliceBuffer{}, nil
	}
	c.account.Charge(int64(cap(*buf)) + unsentBytes)
	return mem.NewBuffer(buf, (*repayment)(c.account)), nil
}

// repayment is the mem.BufferPool to which an account's responses return.
type repayment memory.Account

func (r *repayment) Get(length int) *[]byte { return new(make([]byte, length)) }

func (r *repayment) Put(buf *[]byte) {
	(*memory.Account)(r).Release(int64(cap(*buf)) + unsentBytes)
	if cap(*buf) == responseBuffer {
		responseBuffers.Put(buf)
	}
}
