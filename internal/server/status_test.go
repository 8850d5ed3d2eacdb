package server

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/placement"
)

// sketch makes a census of one range. Each letter of stores is a store, from 1:
// live, silent, gone, live and waiting for store 1, or silent after leaving (x).
func sketch(stores string, voters ...uint64) census {
	var members []membership.Member
	for i, letter := range stores {
		m := membership.Member{Store: uint64(i + 1), Facts: &membership.Facts{Addr: fmt.Sprint("node:", i+1)}, Leaving: letter == 'x'}
		m.Status = map[rune]placement.Status{'s': placement.Silent, 'x': placement.Silent, 'g': placement.Gone}[letter]
		if letter == 'w' {
			m.Facts.Usage = &membership.Usage{Waiting: 1, WaitingFor: []uint64{1}}
		}
		members = append(members, m)
	}
	route := &seampb.Route{Range: &seampb.Descriptor{Id: 1}}
	for _, store := range voters {
		route.Range.Members = append(route.Range.Members, &seampb.Member{Store: store})
	}
	return takeCensus(members, []*seampb.Route{route})
}

func TestStatus(t *testing.T) {
	for name, c := range map[string]struct {
		census
		listed, under, unavailable int
	}{
		"healthy":                    {sketch("lll", 1, 2, 3), 3, 0, 0},
		"a cluster of one":           {sketch("l", 1), 1, 0, 0},
		"room for more voters":       {sketch("lll", 1), 3, 1, 0},
		"one silent":                 {sketch("sll", 1, 2, 3), 3, 1, 0},
		"two silent":                 {sketch("ssl", 1, 2, 3), 3, 1, 1},
		"one gone, with no spare":    {sketch("gll", 1, 2, 3), 3, 1, 0},
		"one waits for a silent one": {sketch("swl", 1, 2, 3), 3, 1, 1},
		"one waits for a stranger":   {sketch("swls", 2, 3, 4), 4, 1, 0},
		"departed and empty":         {sketch("lllgx", 1, 2, 3), 3, 0, 0},
		"never heard of":             {sketch("ll", 1, 2, 9), 3, 1, 0},
	} {
		got := c.status()
		if len(got.Nodes) != c.listed || int(got.UnderReplicated) != c.under || int(got.Unavailable) != c.unavailable {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestRemovalsThatCouldOnlyHarmAreRefused(t *testing.T) {
	plain, force, cancel := &seampb.RemoveRequest{}, &seampb.RemoveRequest{Force: true}, &seampb.RemoveRequest{Cancel: true}
	for name, c := range map[string]struct {
		census
		req     *seampb.RemoveRequest
		allowed bool
	}{
		"with a spare":            {sketch("llll", 1, 2, 3), plain, true},
		"with no spare":           {sketch("lll", 1, 2, 3), plain, false},
		"silent, with no spare":   {sketch("sll", 1, 2, 3), plain, true},
		"forced while running":    {sketch("llll", 1, 2, 3), force, false},
		"forced while silent":     {sketch("sll", 1, 2, 3), force, true},
		"the second of three":     {sketch("sgl", 1, 2, 3), force, false},
		"called off":              {sketch("xlll", 1, 2, 3), cancel, true},
		"called off once it went": {sketch("glll", 1, 2, 3), cancel, false},
	} {
		if _, err := c.markFor(c.find("node:1"), c.req); (err == nil) != c.allowed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
