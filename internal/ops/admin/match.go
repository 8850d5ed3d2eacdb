package admin

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
)

// Two replicas are matched by reads that ef3e152a answers too. Its digest covers only values,
// so the history and the records are fetched, and hashed here.

// ErrDiffers says that two replicas hold different data.
var ErrDiffers = errors.New("the replicas differ")

var errChanging = errors.New("the range changed as it was read")

// settleFor is the pause before a difference is looked at again.
const settleFor = 200 * time.Millisecond

// A summary stands for all that a replica gives to one read.
type summary struct {
	count, sum uint64
	// forgotten is the time up to which it has left out records.
	forgotten int64
}

// Match returns nil if the replica at an address, which has given an account of itself, holds the same as a peer's.
// That covers every version that can be read up to its closed timestamp, and the records of request IDs.
func (c *Client) Match(ctx context.Context, addr, peer string, r *seampb.ReplicaInfo) error {
	oldest := max(r.GcThreshold, 1)
	for _, read := range []*seampb.Read{ // those that a collection would spoil come first
		{Shape: seampb.Read_DIGEST, Timestamp: oldest},
		{Shape: seampb.Read_CHANGES, Timestamp: r.Closed, Thorough: true, Changes: &seampb.ChangesQuery{Since: oldest}},
		{Shape: seampb.Read_CHANGES, Timestamp: r.Closed, Thorough: true, Changes: &seampb.ChangesQuery{Records: true}},
	} {
		read.Key, read.End, read.Mode, read.Confirmed = r.Route.Range.Start, r.Route.Range.End, seampb.Read_AT, true
		if err := c.matchRead(ctx, addr, peer, read); err != nil {
			return err
		}
	}
	return nil
}

// matchRead believes only a difference that lasts. A restore, or the conversion of an old format,
// writes beneath the closed timestamp, and one replica does so before the other.
func (c *Client) matchRead(ctx context.Context, addr, peer string, read *seampb.Read) error {
	first, err := c.summarizeBoth(ctx, addr, peer, read)
	if err != nil || first[0] == first[1] {
		return err
	}
	sleep.For(ctx, settleFor)
	switch again, err := c.summarizeBoth(ctx, addr, peer, read); {
	case err != nil || again[0] == again[1]:
		return err
	case again != first || again[0].forgotten != again[1].forgotten:
		return errChanging
	}
	return ErrDiffers
}

func (c *Client) summarizeBoth(ctx context.Context, addr, peer string, read *seampb.Read) (both [2]summary, err error) {
	theirs := make(chan error)
	go func() { theirs <- c.summarize(ctx, peer, read.CloneVT(), &both[1]) }()
	err = c.summarize(ctx, addr, read.CloneVT(), &both[0])
	err = errors.Join(err, <-theirs)
	return both, err
}

// summarize takes a read through all its pages. The summary does not depend on where they end.
func (c *Client) summarize(ctx context.Context, addr string, read *seampb.Read, s *summary) error {
	for first := true; ; first = false {
		resp, err := c.ReadPatiently(ctx, addr, read)
		if err != nil {
			return err
		} else if len(resp.Resume) > 0 {
			return errChanging
		}
		page := resp.Changes
		if page == nil {
			s.count, s.sum = resp.Count, resp.Digest
			return nil
		}
		if read.Changes.Records {
			if !first && page.RequestThreshold != s.forgotten {
				return errChanging
			}
			s.forgotten = page.RequestThreshold
		}
		if s.add(page, read.Timestamp); !page.More {
			return nil
		}
		read.Key, read.Changes.Progress = page.Next, page.Progress
	}
}

func (s *summary) add(page *seampb.Changes, through int64) {
	for _, v := range page.Versions {
		s.addOne(v)
	}
	for _, r := range page.Records {
		if r.Committed != 0 || r.Timestamp <= through { // one that vouches for no write is given however new it is
			s.addOne(r)
		}
	}
}

func (s *summary) addOne(m interface{ MarshalVT() ([]byte, error) }) {
	encoded, _ := m.MarshalVT() // generated code has no way to fail
	s.count, s.sum = s.count+1, s.sum+xxhash.Sum64(encoded)
}

// ReadPatiently is Read, with a few more tries. A follower refuses while it is behind, or a key is locked. An idle one
// does until its leader has committed an entry, and is then recent only for a second.
func (c *Client) ReadPatiently(ctx context.Context, addr string, read *seampb.Read) (*seampb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for pause := 25 * time.Millisecond; ; pause *= 2 {
		if resp, err := c.Read(ctx, addr, read); err == nil || pause > time.Second || !sleep.For(ctx, pause) {
			return resp, err
		}
	}
}
