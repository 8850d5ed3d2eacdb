package transport

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
)

func TestNewsOpensAnewForARevocation(t *testing.T) {
	withList, without := t.TempDir(), t.TempDir()
	if err := errors.Join(certs.Generate(withList, nil), os.CopyFS(without, os.DirFS(withList))); err != nil {
		t.Fatal(err)
	}
	for _, dials := range []bool{true, false} {
		os.Remove(filepath.Join(withList, "revoked.crt"))
		knowing, errKnowing := certs.Load(withList, certs.Node)
		lacking, errLacking := certs.Load(without, certs.Node)
		if err := errors.Join(errKnowing, errLacking); err != nil {
			t.Fatal(err)
		}
		from, to := attach(t, 1, "127.0.0.1:0", knowing), attach(t, 2, "127.0.0.1:0", lacking)
		if !dials {
			from, to = to, from
		}
		to.Handle(Lane_NEWS, func(c *Conn) { io.Copy(io.Discard, c) })
		dial := func(lane Lane) *Conn {
			c, err := from.Dial(t.Context(), lane, to.Store(), to.Addr())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { c.Close() })
			return c
		}
		news := dial(Lane_NEWS)
		if _, err := certs.Revoke(withList, filepath.Join(withList, "client.crt")); err != nil {
			t.Fatal(err)
		}
		knowing.Check()
		news.SetDeadline(time.Now().Add(waitTimeout))
		if _, err := news.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the connection for news stayed open")
		}

		to.Handle(Lane_GREETING, func(*Conn) {})
		if dial(Lane_GREETING); len(lacking.Revocations()) > 0 {
			t.Error("a greeting, which may come from another cluster, brought a revocation")
		}
		if dial(Lane_NEWS); len(lacking.Revocations()) == 0 || !bytes.Equal(lacking.Revocations(), knowing.Revocations()) {
			t.Errorf("the one that knows dials: %v. The other has %q", dials, lacking.Revocations())
		}
	}
}
