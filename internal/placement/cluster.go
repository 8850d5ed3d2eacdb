package placement

import "math/rand/v2"

// Cluster is an immutable view of all stores.
type Cluster struct{ stores map[uint64]Store }

// NewCluster makes a view of the given stores.
func NewCluster(stores []Store) *Cluster {
	c := &Cluster{stores: map[uint64]Store{}}
	for _, s := range stores {
		c.stores[s.ID] = s
	}
	return c
}

// Store returns the facts about a store, if there are any.
func (c *Cluster) Store(id uint64) (Store, bool) { s, ok := c.stores[id]; return s, ok }

// Len is the number of stores.
func (c *Cluster) Len() int { return len(c.stores) }

// Next returns the range's next step.
func Next(c *Cluster, r Range, rnd *rand.Rand) Step { return Step{} }
