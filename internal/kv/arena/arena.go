// Package arena decodes the common requests into memory that is used again, and makes no garbage for them.
//
// An Arena holds one plain request: a read of one key, or a write of one key that is no step of a transaction.
// It has one owner at a time. That is the connection's reader, and from Submit on the store, which releases
// it when it has answered. Whoever is given the answer must have finished with it, and with the request, on return.
//
// No arena has to be released. Whoever cannot tell that nothing points into one leaves it to the collector.
package arena

import (
	"bytes"
	"sync"
	"unsafe"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
)

// A Request is one to submit.
type Request struct {
	*seampb.Request
	// Arena is where it lies, or nil.
	Arena *Arena
}

// An Arena is the memory of one request and, if that is a read, of its response.
type Arena struct {
	request seampb.Request
	read    seampb.Read
	reply   Reply
	claim   claim
	write   Write
	// bytes has the request's encoding, which its strings point into, and then the value that was read.
	used  int
	bytes [640]byte
	// Whichever does not fit there lies in long. That is kept for the next request only if this one has needed it.
	long []byte
}

// Size is the memory that the arena takes.
func (r *Arena) Size() int64 { return int64(unsafe.Sizeof(*r)) + int64(cap(r.long)) }

// A Write is a write, with memory for the messages that most hold.
type Write struct {
	seampb.Write
	mutation  seampb.Mutation
	condition seampb.Condition
	first     [1]*seampb.Condition
	plain     bool
}

// Plain reports whether Decode has found a write that could lie in an arena.
func (w *Write) Plain() bool { return w.plain }

// A Reply is a response to a read, with memory for its item.
type Reply struct {
	Response seampb.Response
	Item     seampb.Item
}

type claim struct {
	seampb.Claim
	witnesses [8]uint64
}

var arenas = sync.Pool{New: func() any { return new(Arena) }}

// Reply returns an empty reply in the place of any earlier one. Without an arena, it is new.
func (r *Arena) Reply() *Reply {
	if r == nil {
		return new(Reply)
	}
	r.reply = Reply{}
	if r.reply.Item.Value = r.bytes[r.used:r.used]; len(r.long) == 0 && cap(r.long) > 0 {
		r.reply.Item.Value = r.long
	}
	return &r.reply
}

// Claim is Reply for the claim that it may have.
func (r *Arena) Claim() *seampb.Claim {
	var c *claim
	if r == nil {
		c = new(claim)
	} else {
		c, r.claim = &r.claim, claim{}
	}
	c.Witnesses = c.witnesses[:0]
	return &c.Claim
}

// Release wipes the arena, so that it tells nothing to its next owner, nor to one that has wrongly kept it.
func (r *Arena) Release() {
	r.retire()
	arenas.Put(r)
}

const (
	// released is what a free arena has used.
	released = -1
	// poison fills its bytes in a thorough build, so that whoever still reads them gets no key or value that could be right.
	poison = 0xdb
)

func (r *Arena) retire() {
	invariant.Check(r.used != released, "an arena is released twice")
	r.wipe()
	if r.used = released; invariant.Thorough {
		r.fill(poison)
	}
}

func take() *Arena { return arenas.Get().(*Arena).reuse() }

func (r *Arena) reuse() *Arena {
	if invariant.Thorough && r.used == released {
		invariant.Check(r.fill(0) == len(r.bytes)+cap(r.long), "an arena was written after its release")
	}
	r.used = 0
	return r
}

// fill overwrites all the arena's bytes, and returns how many were poison.
func (r *Arena) fill(with byte) (poisoned int) {
	for _, all := range [...][]byte{r.bytes[:], r.long[:cap(r.long)]} {
		poisoned += bytes.Count(all, []byte{poison})
		if len(all) > 0 {
			all[0] = with
		}
		for n := 1; n < len(all); n *= 2 {
			copy(all[n:], all[:n])
		}
	}
	return poisoned
}

func (r *Arena) wipe() {
	value := r.reply.Item.Value
	if len(value) > len(r.bytes)-r.used && len(r.long) == 0 && cap(value) <= Largest {
		r.long = value
	}
	if clear(r.long); len(r.long) == 0 {
		r.long = nil
	}
	r.long = r.long[:0]
	if r.read.Witnessed {
		r.claim = claim{}
	}
	if r.request.Read != nil {
		r.read, r.reply = seampb.Read{}, Reply{}
	}
	if r.request.Write != nil {
		r.write = Write{}
	}
	r.request, r.used = seampb.Request{}, 0
	clear(r.bytes[:])
}
