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

// awaitJudgment holds an admin's change as a write is held, or it could take effect just as its node hears the time.
// Founding, removal and salvage are left out, since they must work on a node that hears no other.
func awaitJudgment(ctx context.Context, req any, info *grpc.UnaryServerInfo) error {
	switch req.(type) {
	case *seampb.DrainRequest, *seampb.UpgradeRequest, *seampb.ChangeSettingsRequest, *seampb.ImportRequest,
		*seampb.SetPolicyRequest, *seampb.DropPolicyRequest, *seampb.CreatePinRequest, *seampb.DropPinRequest,
		*seampb.StartBackupRequest, *seampb.StopBackupRequest:
	default:
		if !strings.HasPrefix(info.FullMethod, "/seam.restore.") {
			return nil
		}
	}
	if err := certs.GrantIn(ctx).AwaitJudgment(ctx); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
