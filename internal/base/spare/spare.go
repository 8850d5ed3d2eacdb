// Package spare is a sync.Pool for objects that are taken on one processor and given back on another, several at a time.
//
// A sync.Pool would steal each of those from another processor's list, and wait for memory several times over. Here they travel in bundles.
package spare

import (
	"slices"
	"sync"
)

// most is the size of the largest bundle.
const most = 16

// A Bundle is embedded in each object. The first of a bundle lists the others.
type Bundle[T any] struct{ others []*T }

func (b *Bundle[T]) bundle() *Bundle[T] { return b }

// A Pool may drop what it holds, at any collection.
type Pool[T any, P interface {
	*T
	bundle() *Bundle[T]
}] struct{ bundles sync.Pool }

// Take appends n objects to a list. Each is new, or as it was given back.
func (p *Pool[T, P]) Take(list []*T, n int) []*T {
	for n > 0 {
		first, _ := p.bundles.Get().(*T)
		if first == nil {
			list, n = append(list, new(T)), n-1
			continue
		}
		b := P(first).bundle()
		rest := max(len(b.others)-n, 0)
		taken := b.others[rest:]
		list, n, b.others = append(list, taken...), n-len(taken), b.others[:rest]
		if clear(taken); n == 0 {
			p.bundles.Put(first)
		} else {
			list, n = append(list, first), n-1
		}
	}
	return list
}

// One is Take for one object.
func (p *Pool[T, P]) One() *T { return p.Take(make([]*T, 0, 1), 1)[0] }

// Put gives objects back. It does not keep the slice.
func (p *Pool[T, P]) Put(objects ...*T) {
	for len(objects) > 0 {
		n := min(len(objects), most)
		if b := P(objects[0]).bundle(); n > 1 {
			b.others = append(slices.Grow(b.others, most-1), objects[1:n]...)
		}
		p.bundles.Put(objects[0])
		objects = objects[n:]
	}
}
