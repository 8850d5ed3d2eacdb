package restore

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/internal/storage/backup"
)

func TestNoConfigurationFitsBothClusters(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	for _, c := range []struct {
		addr           string
		oldCAs, newCAs [][]byte
		refused        bool
	}{
		{"127.0.0.1:1", nil, nil, true}, {"LocalHost:1", nil, nil, true}, {"127.0.0.1:2", nil, nil, false},
		{"127.0.0.1:2", [][]byte{a}, [][]byte{b, a}, true}, {"127.0.0.1:1", [][]byte{a}, [][]byte{b}, false},
		{"127.0.0.1:1", nil, [][]byte{b}, false}, {"127.0.0.1:1", [][]byte{a}, nil, false},
	} {
		err := CheckApart(&backup.Salvage{Addresses: []string{"127.0.0.1:1"}, Authorities: c.oldCAs}, []string{c.addr}, c.newCAs)
		if errors.Is(err, ErrMistakable) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
