package server

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/systemapi"
)

// A screenedConn is that of a caller who came in doubt. Nothing passes either way unless Grant.Screen allows it.
type screenedConn struct {
	net.Conn
	ctx   context.Context
	grant *certs.Grant
}

func (c screenedConn) NetConn() net.Conn { return c.Conn }

func (c screenedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if refusal := c.grant.Screen(c.ctx); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (c screenedConn) Write(p []byte) (int, error) {
	if err := c.grant.Screen(c.ctx); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// A node that cannot yet judge a caller's certificate serves it no data, and lets it change nothing. It does only what must
// work on a node that hears no other: status, founding, removal and salvage. Whatever is not named here waits.

// awaitJudgment is for unary calls. Status and routes do not come here.
func awaitJudgment(ctx context.Context, req any, info *grpc.UnaryServerInfo) error {
	switch req.(type) {
	case *seampb.InitRequest, *seampb.RemoveRequest:
		return nil
	case *systemapi.KeepRequest: // the audit entries of those
		return nil
	}
	// A keeper may hear no other machine until the one that asks for its token has started.
	if strings.HasPrefix(info.FullMethod, "/seam.salvage.") || strings.HasPrefix(info.FullMethod, "/seam.farewell.") {
		return nil
	}
	if err := certs.GrantIn(ctx).AwaitJudgment(ctx); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// needsJudgment is for the requests of a stream.
func needsJudgment(req *seampb.Request) bool {
	return req.RangeOp == nil || req.RangeOp.Kind != seampb.RangeOp_DESCRIBE
}
