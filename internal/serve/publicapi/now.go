package publicapi

import (
	"context"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
)

// Now names no key, so any certificate that the node can judge may ask.
func (s *service) Now(ctx context.Context, _ *apipb.NowRequest) (*apipb.NowResponse, error) {
	if p := forReading(ctx); p.err != nil {
		return nil, p.err
	}
	now, err := client.SureTime(ctx, s.c)
	if err != nil {
		return nil, failureOf(err)
	}
	return &apipb.NowResponse{Timestamp: now}, nil
}
