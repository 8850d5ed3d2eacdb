package placement

import "testing"

func TestRetiredStoreLetsRangesQuiesce(t *testing.T) {
	for _, c := range []struct {
		fourth Store
		calm   bool
	}{
		{Store{Leaving: true, Replicas: 1}, false},
		{Store{Status: Silent, Replicas: 1}, false},
		{Store{Leaving: true}, true},
		{Store{Leaving: true, Status: Silent}, true},
		{Store{Status: Dead, Replicas: 1}, true},
	} {
		stores := []Store{c.fourth}
		for id, machine := range []string{"a", "b", "c"} {
			stores = append(stores, Store{ID: uint64(id + 1), Machine: machine, Replicas: 90, Leaders: 30})
		}
		if calm := NewCluster(stores).Calm(); calm != c.calm {
			t.Errorf("with %+v, calm is %t", c.fourth, calm)
		}
	}
}
