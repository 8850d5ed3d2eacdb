// Package precedence decides whether some operations can each have happened at one
// instant between its call and its return, given which must precede which.
//
// That is linearizability over many keys, once the order of each key's versions is
// known: a read follows the versions that it saw, and precedes those that replaced them.
package precedence

import "slices"

// A Graph holds operations that are labeled with a T. The zero Graph is empty.
type Graph[T any] struct{ nodes []node[T] }

// Op names an operation of a graph.
type Op int32

const none Op = -1

type node[T any] struct {
	label T
	// earliest begins as the call, and is then put off by the operation because.
	earliest, latest int64
	because          Op
	next             []Op
	waitsFor         int
}

// Add adds an operation. Two whose times only touch may be in either order.
func (g *Graph[T]) Add(label T, call, ret int64) Op {
	g.nodes = append(g.nodes, node[T]{label: label, earliest: call, latest: ret, because: none})
	return Op(len(g.nodes) - 1)
}

// Order says that one operation took effect before another.
func (g *Graph[T]) Order(first, second Op) {
	g.nodes[first].next = append(g.nodes[first].next, second)
	g.nodes[second].waitsFor++
}

// Contradiction returns nil if the operations can be given instants. Otherwise it
// returns some that must each precede the next, although the last returned before the
// first was called, or must precede it too. It may be called once.
func (g *Graph[T]) Contradiction() []T {
	var ready []Op
	for i := range g.nodes {
		if g.nodes[i].waitsFor == 0 {
			ready = append(ready, Op(i))
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		n := &g.nodes[ready[0]]
		if n.earliest > n.latest {
			return g.chain(ready[0])
		}
		for _, op := range n.next {
			m := &g.nodes[op]
			if n.earliest > m.earliest {
				m.earliest, m.because = n.earliest, ready[0]
			}
			if m.waitsFor--; m.waitsFor == 0 {
				ready = append(ready, op)
			}
		}
	}
	return g.cycle()
}

// cycle looks among the operations that never came to be ready, each of which waits for another.
func (g *Graph[T]) cycle() []T {
	stuck := none
	for i, n := range g.nodes {
		if n.waitsFor > 0 {
			for _, op := range n.next {
				g.nodes[op].because, stuck = Op(i), op
			}
		}
	}
	if stuck == none {
		return nil
	}
	for range g.nodes {
		stuck = g.nodes[stuck].because
	}
	return g.chain(stuck)
}

func (g *Graph[T]) chain(last Op) (labels []T) {
	for op := last; op != none && (op != last || labels == nil); op = g.nodes[op].because {
		labels = append(labels, g.nodes[op].label)
	}
	slices.Reverse(labels)
	return labels
}
