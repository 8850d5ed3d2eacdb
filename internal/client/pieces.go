package client

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"github.com/seamkv/seam/api/seampb"
)

// Each piece of a named span delete is found through the one before. A repeat that had to
// send them all again could run out of time where the last did. So the client remembers the latest.

// A generation of knownPieces has generationBytes, and a piece takes pieceBytes besides its end.
const generationBytes, pieceBytes = 8 << 20, 256

// knownPieces has pieces that another follows, by their IDs. It never has a delete's first, whose ID can be forgotten
// and used again. The others' are made from its timestamp, so what they stand for cannot change.
// Only a delete may add one: a status also shows records that a salvage has left in doubt (R37).
type knownPieces struct {
	mu           sync.Mutex
	newer, older map[string]*seampb.RequestStatus
	bytes        int
}

func (p *knownPieces) add(id string, timestamp int64, end []byte) {
	if len(end) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newer == nil || p.bytes >= generationBytes {
		p.newer, p.older, p.bytes = map[string]*seampb.RequestStatus{}, p.newer, 0
	}
	p.newer[id] = &seampb.RequestStatus{State: RequestPartial, Timestamp: timestamp, Resume: bytes.Clone(end)}
	p.bytes += pieceBytes + len(end)
}

func (p *knownPieces) get(id string) *seampb.RequestStatus {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.newer[id], p.older[id]).CloneVT()
}

// askLaterPiece is askStatus for a piece that is not its delete's first.
func (c *Client) askLaterPiece(ctx context.Context, start []byte, id WriteOption) (*seampb.RequestStatus, error) {
	if piece := c.pieces.get(id.requestID); piece != nil {
		return piece, nil
	}
	return c.askStatus(ctx, start, id)
}
