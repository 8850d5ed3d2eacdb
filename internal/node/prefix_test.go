package node_test

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestSpanIsJudgedWholeWhateverItsRanges(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	operator := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	for _, key := range []string{"p/1", "p/3", "p/5", "p/7"} {
		_, err := operator.Put(ctx, []byte(key), nil)
		must(t, errors.Join(err, operator.Split(ctx, []byte(key))))
	}
	for _, role := range []certs.Role{certs.Client, certs.Reader} {
		_, config := s.issue(role, []byte("p/"))
		kv := connect(t, s.Endpoints(), config)
		for range 10 {
			if _, err := kv.DeleteSpan(ctx, []byte("p/"), []byte("z")); !errors.Is(err, client.ErrRefused) {
				t.Fatalf("a %s's delete beyond its prefix got %v", role, err)
			}
		}
		if n, _, err := kv.Count(ctx, []byte("p/"), []byte("p0")); n != 4 {
			t.Errorf("%d keys are left (%v)", n, err)
		}
		_, scan := kv.Scan(ctx, []byte("p/5"), []byte("p/5"))
		_, gets := kv.BatchGet(ctx, nil)
		must(t, errors.Join(scan, gets))
	}
}
