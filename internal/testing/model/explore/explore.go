// Package explore visits every state of a small model.
package explore

import (
	"fmt"
	"slices"
	"strings"
)

// Moves calls try with each thing that may happen in a state. The change is made to a copy.
type Moves[S any] func(from S, try func(name string, change func(*S)))

// All calls check with each state once, and returns how many there are, or a shortest way to one that fails it.
func All[S comparable](start S, moves Moves[S], check func(S) error) (states int, _ error) {
	type visit struct {
		state  S
		parent int
		move   string
	}
	seen, queue := map[S]bool{start: true}, []visit{{state: start}}
	for i := 0; i < len(queue); i++ {
		from := queue[i].state
		if err := check(from); err != nil {
			var way []string
			for ; i > 0; i = queue[i].parent {
				way = append(way, queue[i].move)
			}
			slices.Reverse(way)
			return len(queue), fmt.Errorf("%s: %w", strings.Join(way, "; "), err)
		}
		next := new(S)
		moves(from, func(name string, change func(*S)) {
			*next = from
			if change(next); !seen[*next] {
				seen[*next], queue = true, append(queue, visit{*next, i, name})
			}
		})
	}
	return len(queue), nil
}
