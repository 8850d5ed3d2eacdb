package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node/repair"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// salvageService is the node's part in "seam salvage". It needs no peer, and answers even while clients are refused.
type salvageService struct {
	salvage.UnimplementedSalvageServer
	n *Node
}

func (s salvageService) instance() (*instance, error) {
	switch in := s.n.instance.Load(); {
	case in == nil:
		return nil, repair.ErrNoStore
	case in.members().ClusterID() == "":
		if aside, _ := s.n.folder().Aside(); len(aside) > 0 {
			return nil, status.Errorf(codes.FailedPrecondition, "the node is in no cluster, and has set aside %s", strings.Join(aside, ", "))
		}
		return nil, status.Error(codes.FailedPrecondition, "the node is in no cluster")
	default:
		return in, nil
	}
}

func (s salvageService) Describe(_ context.Context, req *salvage.DescribeRequest) (*salvage.Description, error) {
	if req.Version < version.Newest { // with any other code, the command would go on without this node
		return nil, status.Errorf(codes.PermissionDenied, "nothing was changed: this command is too old to salvage a node of release %s, so use that release's", version.Release)
	}
	describe := s.describeRunning
	if b := s.n.broken.Load(); b != nil {
		describe = b.Describe
	}
	d, err := describe()
	if err != nil {
		return nil, err
	}
	d.Aside, _ = s.n.folder().Aside() // a disk that cannot be listed may still be read
	if d.Members[d.Survivor.Store] = s.n.addr; s.n.certs != nil {
		d.Authorities = s.n.certs.Authorities()
	}
	return d, nil
}

func (s salvageService) describeRunning() (*salvage.Description, error) {
	in, err := s.instance()
	if err != nil {
		return nil, err
	}
	d := &salvage.Description{Cluster: in.members().ClusterID(), Boot: in.store.Boot(), Members: map[uint64]string{}, Barred: in.members().Barred()}
	if d.Survivor, err = in.store.Ending().Survivor(); err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	repair.AddEvidence(d.Survivor, in.members().Evidence())
	view := in.members().View()
	for _, m := range view.Members {
		if addr := m.Facts.GetAddr(); addr != "" && m.Status != placement.Gone {
			d.Members[m.Store] = addr
		} else if addr != "" && m.Excluded {
			d.Gone = append(d.Gone, addr)
		}
		if (m.Status == placement.Live || m.Unusable) && !d.Barred {
			d.Live = append(d.Live, m.Store)
		}
	}
	d.Survivor.Outdated = view.Outdated != nil
	return d, nil
}

func (s salvageService) Probe(ctx context.Context, req *salvage.ProbeRequest) (*salvage.ProbeResponse, error) {
	bucket, err := place.OpenEncrypting(req.To, req.Encryption)
	if err != nil {
		return nil, err
	}
	resp, name := &salvage.ProbeResponse{}, fmt.Sprintf("probe-%016x", req.Nonce)
	switch req.Step {
	case salvage.ProbeRequest_WRITE:
		if err := bucket.Create(ctx, name, func(w io.Writer) error { _, err := io.WriteString(w, s.n.addr); return err }); err != nil {
			return nil, fmt.Errorf("the node cannot write to %s: %w", req.To, err)
		}
		reader, err := backup.WithIdentities(bucket, req.Identities)
		if err != nil {
			return nil, err
		} else if resp.Manifest, err = backup.ReadManifest(ctx, reader); err == nil {
			resp.Manifest.Spans = nil
			if req.Encryption != nil {
				return resp, backup.CheckKind(ctx, bucket)
			}
			return resp, nil
		} else if errors.Is(err, backup.ErrLocked) {
			return nil, errors.New("the place holds a finished salvage or a backup, which is encrypted: restore that, choose another folder, or give its --identity to see its report")
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return resp, backup.CheckKind(ctx, bucket)
	case salvage.ProbeRequest_CHECK:
		reader, err := backup.WithIdentities(bucket, req.Identities)
		if err != nil {
			return nil, err
		}
		return resp, salvage.CheckFiles(ctx, reader)
	case salvage.ProbeRequest_READ:
		if _, err := bucket.Size(ctx, name); err != nil {
			return nil, fmt.Errorf("the node does not see what another has written to %s, so they do not share it: %w", req.To, err)
		}
		return resp, nil
	}
	return resp, bucket.Delete(ctx, name)
}

func (salvageService) Enroll(ctx context.Context, req *salvage.EnrollRequest) (*salvage.EnrollResponse, error) {
	bucket, err := place.Open(req.To)
	if err != nil {
		return nil, err
	}
	return salvage.Enroll(ctx, req, bucket)
}

func (s salvageService) End(ctx context.Context, req *salvage.EndRequest) (*salvage.EndResponse, error) {
	end := func(id uint64, end func() error) error {
		if id != req.Store {
			return status.Errorf(codes.FailedPrecondition, "the node no longer runs store %d", req.Store)
		}
		s.n.cfg.Logger.Info("admin action", "action", "Salvage", "by", certs.GrantIn(ctx).Name)
		return end()
	}
	if b := s.n.broken.Load(); b != nil {
		return &salvage.EndResponse{}, b.Use(func(r *store.Remains) error { return end(r.Survivor().Store, r.End) })
	}
	in, err := s.instance()
	if err != nil {
		return nil, err
	}
	return &salvage.EndResponse{}, end(in.id, in.store.Ending().End)
}

type salvageStream = grpc.ClientStreamingServer[salvage.Piece, salvage.Response]

// answer puts an admin's request together, and sends what fn makes of it.
func answer(stream salvageStream, req proto.Message, fn func(context.Context) (*salvage.Response, error)) error {
	if err := server.RequireAdmin(stream.Context(), "Salvage"); err != nil {
		return err
	}
	var data []byte
	piece, err := stream.Recv()
	for ; err == nil; piece, err = stream.Recv() {
		data = append(data, piece.Data...)
	}
	if err != io.EOF {
		return err
	} else if err := proto.Unmarshal(data, req); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	resp, err := fn(stream.Context())
	if err != nil {
		return err
	}
	return stream.SendAndClose(resp)
}

func (s salvageService) Examine(stream salvageStream) error {
	return s.read(stream, salvage.Disk.Examine)
}

func (s salvageService) Export(stream salvageStream) error {
	return s.read(stream, func(d salvage.Disk, ctx context.Context, req *salvage.Request) (*salvage.Response, error) {
		bucket, err := place.OpenEncrypting(req.To, req.Encryption)
		if err == nil {
			err = backup.ClaimKind(ctx, bucket)
		}
		if err != nil {
			return nil, err
		}
		return d.Export(ctx, req, bucket)
	})
}

func (s salvageService) read(stream salvageStream, read func(salvage.Disk, context.Context, *salvage.Request) (*salvage.Response, error)) error {
	req := new(salvage.Request)
	return answer(stream, req, func(ctx context.Context) (resp *salvage.Response, err error) {
		readDisk := func(d salvage.Disk) (*salvage.Response, error) { return read(d, ctx, req) }
		if b := s.n.broken.Load(); b != nil {
			err = b.Use(func(r *store.Remains) (err error) {
				resp, err = r.Salvage(req, readDisk)
				return err
			})
			return resp, err
		}
		in, err := s.instance()
		if err != nil {
			return nil, err
		}
		return in.store.Ending().Salvage(req, readDisk)
	})
}

func (salvageService) Finish(stream salvageStream) error {
	req := new(salvage.FinishRequest)
	return answer(stream, req, func(ctx context.Context) (*salvage.Response, error) {
		bucket, err := place.OpenEncrypting(req.To, req.Encryption)
		if err != nil {
			return nil, err
		}
		return &salvage.Response{}, salvage.Finish(ctx, req, bucket)
	})
}
