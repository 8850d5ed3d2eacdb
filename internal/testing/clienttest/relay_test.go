package clienttest

import (
	"crypto/tls"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeSealsASpanOnlyForAnUnlimitedCaller(t *testing.T) {
	t.Parallel()
	var authority string
	cluster := testcluster.Start(t, testcluster.Config{Secure: true, Prepare: func(_ int, cfg *node.Config) { authority = cfg.CertsDir }})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), TLS: cluster.TLS(certs.Admin)})
	check(t, err)
	defer c.Close()
	check(t, c.Split(t.Context(), []byte("m")))
	last, err := c.Put(t.Context(), []byte("z"), nil)
	check(t, err)

	// look asks the nodes in turn, until it meets the first range's leader.
	look := func(secure *tls.Config) (resp *seampb.Response) {
		for i := 0; resp == nil || resp.Error != nil; i++ {
			if resp.GetError().GetCode() == seampb.Error_REFUSED {
				t.Fatal(resp.Error)
			}
			conn, err := grpc.NewClient(cluster.Endpoints()[i%3], grpc.WithTransportCredentials(credentials.NewTLS(secure)))
			check(t, err)
			stream, err := seampb.NewKVClient(conn).Stream(t.Context())
			check(t, err)
			read := &seampb.Read{Shape: seampb.Read_BOUNDS, Fix: &seampb.Fix{Step: seampb.Fix_LOOK}, Relay: true}
			check(t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{Read: read}}}))
			batch, err := stream.Recv()
			check(t, err)
			check(t, conn.Close())
			resp = batch.Responses[0]
		}
		return resp
	}
	if resp := look(cluster.TLS(certs.Client)); !resp.Fixed || resp.Timestamp < last.Timestamp {
		t.Errorf("after a write at %d, a client got %v", last.Timestamp, resp)
	}
	dir := t.TempDir()
	check(t, certs.Issue(authority, dir, certs.Grant{Role: certs.Reader, Name: "reader"}))
	reader, err := certs.ClientTLS(dir)
	check(t, err)
	if resp := look(reader); resp.Fixed {
		t.Errorf("a reader got %v", resp)
	}
}
