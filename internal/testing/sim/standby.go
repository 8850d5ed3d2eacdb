package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	openedStandbys  = "standbys that were opened"
	rewoundStandbys = "standbys that were opened in the middle of a round"
	wholeRounds     = "rounds of a standby that took the whole state"
	unequalStandbys = "rounds of a standby that found a difference"
	readsOfOpenings = "reads that were answered while a standby opened"
)

// A growingPlace shows a finished backup's manifests up to a time, but for those that it has lost.
type growingPlace struct {
	backup.Bucket
	names []backup.Name
	until int64
	lost  map[backup.Name]bool
	// contradicts is the time of the first full backup that does not follow from the earlier ones, or 0.
	contradicts int64
}

func newGrowingPlace(b backup.Bucket) *growingPlace {
	names, _ := backup.ListManifests(context.Background(), b) // memory does not fail
	return &growingPlace{Bucket: b, names: names, lost: map[backup.Name]bool{}}
}

func (p *growingPlace) hides(file string) bool {
	return slices.ContainsFunc(p.names, func(n backup.Name) bool { return n.File() == file && (n.Timestamp > p.until || p.lost[n]) })
}

func (p *growingPlace) List(ctx context.Context, prefix string) ([]string, error) {
	files, err := p.Bucket.List(ctx, prefix)
	return slices.DeleteFunc(files, p.hides), err
}

func (p *growingPlace) Survey(ctx context.Context, prefix, after string) (map[string]backup.FileState, error) {
	files, err := p.Bucket.Survey(ctx, prefix, after)
	maps.DeleteFunc(files, func(file string, _ backup.FileState) bool { return p.hides(file) })
	return files, err
}

// grow shows the next manifest, and reports whether there was one.
func (p *growingPlace) grow() bool {
	i := slices.IndexFunc(p.names, func(n backup.Name) bool { return n.Timestamp > p.until })
	if i >= 0 {
		p.until = p.names[i].Timestamp
	}
	return i >= 0
}

// prune leaves the next full backup, if there is one, and what follows it.
func (p *growingPlace) prune() {
	if i := slices.IndexFunc(p.names, func(n backup.Name) bool { return n.Full() && n.Timestamp >= p.until }); i >= 0 {
		p.until = p.names[i].Timestamp
		for _, n := range p.names[:i] {
			p.lost[n] = true
		}
	}
}

// standbySource is what a standby's nodes do for its command.
type standbySource struct {
	c     *Cluster
	place backup.Bucket
	send  restore.Send
}

func (c *Cluster) standby(place backup.Bucket, send restore.Send) *restore.Standby {
	return &restore.Standby{Send: send, Source: standbySource{c, place, send}, CheckFork: backup.Fork.Err}
}

func (s standbySource) Next(ctx context.Context, record *seampb.Standby, w restore.Want) (restore.Round, error) {
	l, tail, err := restore.FindRound(ctx, s.place, w)
	if err != nil {
		return restore.Round{}, err
	}
	l.Backup, l.Send = record.Backup, s.send
	round := restore.Round{Reach: backup.Reach{Latest: tail.Latest()}, Whole: l.Whole, Load: l.Load}
	if l.Image != nil {
		l.WillScan(keys.Span{}, noScratch)
		round.Outline = l.Outline()
	}
	if l.Whole {
		s.c.counts.note(wholeRounds)
	}
	return round, nil
}

func (s standbySource) Swap(ctx context.Context, was, next *seampb.Standby, _ []*seampb.SystemRecord) (*seampb.Standby, error) {
	for update := (*seampb.SystemUpdate)(nil); ; {
		resp, err := s.send(ctx, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SYSTEM, System: &seampb.SystemOp{Update: update, Prefixes: []string{system.StandbyKey}}}})
		if err != nil {
			return nil, err
		}
		state, err := system.Decode(resp.System)
		if err != nil {
			return nil, err
		}
		put := state.SwapStandby(was, next)
		if put == nil {
			return state.Standby, nil
		}
		update = &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{put}}
	}
}

// beginStandby is "seam restore --follow", up to its first round.
func beginStandby(s *restore.Standby, place backup.Bucket) error {
	ctx := context.Background()
	if err := s.Read(ctx); err != nil || s.Record != nil {
		return err
	}
	image, err := backup.Find(ctx, place, 0)
	if err != nil {
		return err
	}
	m := image.Outline()
	cfg := restore.Config{Manifest: m, Send: s.Send, Files: restore.Loader{Image: image, Backup: m.ID(), Send: s.Send}, Standby: true}
	if _, err := restore.Run(ctx, cfg); err != nil {
		return err
	}
	return s.Begin(ctx, cfg)
}

// standBy has a new cluster follow the backup.
func (f *follower) standBy() {
	c, old, place := f.c, f.c.config, newGrowingPlace(f.bucket)
	if !place.grow() {
		return
	}
	standby := New(Config{Seed: old.Seed + 2, Nodes: pick(c, 1, 3, 4), Workers: old.Workers, Settings: old.Settings, Keys: old.Keys, Transactions: old.Transactions, Pace: Calm, Pins: true})
	standby.standByInStorm(place)
	counts := standby.Close()
	if standby.Err() != nil {
		c.Failf("in the standby, %w", standby.Err())
	}
	for _, what := range []string{openedStandbys, rewoundStandbys, wholeRounds} {
		for range counts.Stores[what] {
			c.counts.note(what)
		}
	}
}

// A standbyStorm has commands that are killed, overtake each other and leave loads on their way, while the place grows and is pruned.
type standbyStorm struct {
	c     *Cluster
	place *growingPlace
	// late has the loads that may arrive once more.
	late []*seampb.Request
	// depth counts the commands that wait for one which has overtaken them.
	depth int
	// closed is set from the first round until some range is asked to open.
	calm, closed bool
	// closedUntil is the time of that request.
	closedUntil int64
	// seen has the answers to reads from the start of the opening until that is over.
	seen []seenKey
	over bool
}

type seenKey struct {
	key  string
	item *seampb.Item
}

func (s *standbyStorm) send(ctx context.Context, request *seampb.Request) (*seampb.Response, error) {
	c := s.c
	if request.Admin = true; request.Write != nil {
		s.late = append(s.late, request.CloneVT())
	}
	if len(s.late) > 0 && c.chance(0.2) {
		c.unjudged(pick(c, s.late...).CloneVT(), time.Second, nil)
	}
	if s.closed && request.RangeOp.GetRestore().GetPhase() == seampb.Restoration_OPEN {
		s.closed, s.closedUntil = false, c.TrueTime()
	}
	switch {
	case s.calm:
	case c.chance(0.03):
		return nil, errInterrupted
	case s.depth == 0 && c.chance(0.03):
		s.depth++
		s.round()
		s.depth--
	case c.chance(0.01): // for longer than history.keep
		c.RunFor(15 * time.Second)
	}
	return c.asAdmin()(ctx, request)
}

// round plays a command's start and its first round, and may fail for any reason.
func (s *standbyStorm) round() {
	c, command := s.c, s.c.standby(s.place, s.send)
	if command.Read(context.Background()) != nil || !command.Record.Follows() {
		return
	}
	for s.place.grow() && c.chance(0.3) {
	}
	if c.chance(0.1) {
		s.place.prune()
	}
	_, err := command.Step(context.Background(), c.chance(0.1))
	s.differs(err)
}

// differs reports whether a round has found a difference, and requires that there is one.
func (s *standbyStorm) differs(err error) bool {
	if _, found := errors.AsType[restore.Difference](err); !found {
		return false
	}
	if s.c.counts.note(unequalStandbys); s.place.contradicts == 0 || s.place.until < s.place.contradicts {
		s.c.Failf("beside a backup of one history, %w", err)
	}
	return true
}

// standByInStorm requires that the cluster, once it is opened, has what a restore of its record's time has.
func (c *Cluster) standByInStorm(place *growingPlace) {
	defer c.catch()
	const giveUpAfter = 10 * time.Minute
	ctx, s := context.Background(), &standbyStorm{c: c, place: place, depth: 1}
	c.RunFor(time.Duration(min(max(place.names[len(place.names)-1].Timestamp-c.Clock(), 0), int64(2*time.Minute)))) // so that history is old enough to collect
	c.Pace = randomConfig(c.config.Seed).Pace
	c.disturb(func() bool { return !s.calm })
	const knocked = "/knocked" // a put that is still on its way may rightly apply once the cluster is open
	c.knock(func() bool { return !s.calm }, &s.closed, knocked)
	persist := func(command func(*restore.Standby) error) *restore.Standby {
		for began := c.now; c.err == nil; s.calm = s.calm || c.now > began+time.Minute {
			standby := c.standby(place, s.send)
			if err := command(standby); err == nil {
				return standby
			} else if !errors.Is(err, errInterrupted) || c.now > began+giveUpAfter {
				c.Failf("the standby's command failed: %w\n%s", err, c.Status())
			}
		}
		return nil
	}
	persist(func(standby *restore.Standby) error { return beginStandby(standby, place) })
	s.depth, s.closed = 0, true
	for last, began := place.names[c.rnd.IntN(len(place.names))].Timestamp, c.now; c.err == nil && place.until < last; {
		s.calm = s.calm || len(c.Nodes) == 1 && c.now > began+time.Minute // an only node that keeps losing power never serves
		if s.round(); c.now > began+giveUpAfter {
			c.Failf("the rounds get nowhere\n%s", c.Status())
		}
	}
	if c.chance(0.3) { // whatever has been interrupted can be finished
		s.depth = 1
		persist(func(standby *restore.Standby) (err error) {
			err = standby.Read(ctx)
			for tries := 0; err == nil && standby.Record.Through < place.latest(); tries++ {
				_, err = standby.Step(ctx, tries%2 == 1)
				if s.differs(err) {
					return nil
				} else if err != nil && !errors.Is(err, errInterrupted) && tries < 4 {
					err = nil
				}
			}
			return err
		})
	} else { // the last round has sent some of its loads
		loads := c.rnd.IntN(4)
		command := c.standby(place, func(ctx context.Context, request *seampb.Request) (*seampb.Response, error) {
			if request.Write != nil {
				if loads--; loads < 0 {
					return nil, errInterrupted
				}
			}
			return s.send(ctx, request)
		})
		if place.grow(); command.Read(ctx) == nil {
			_, _ = command.Step(ctx, false)
		}
	}
	s.readAsItOpens(place.keys())
	opened := persist(func(standby *restore.Standby) error {
		if err := standby.Read(ctx); err != nil {
			return err
		}
		return standby.Open(ctx, c.Clock())
	})
	s.calm, s.over = true, true
	if opened == nil {
		return
	}
	c.endFaults()
	c.Settle()
	if c.counts.note(openedStandbys); opened.Record.Aim > opened.Record.Through {
		c.counts.note(rewoundStandbys)
	}
	for _, key := range c.config.Keys {
		read := &seampb.Request{Read: &seampb.Read{Key: []byte(key + knocked)}}
		if item := c.answered(read).Item; item != nil && item.Created < s.closedUntil {
			c.Failf("a put applied before %d, while the standby was closed: %v", s.closedUntil, item)
		}
		c.answered(mutate(key+knocked, &seampb.Mutation{Kind: seampb.Mutation_DELETE}))
	}
	c.requireImage(place.Bucket, opened.Record.Through)
	final := c.items()
	for _, seen := range s.seen {
		if want := final[seen.key]; seen.item.GetModified() != want.GetModified() || !bytes.Equal(seen.item.GetValue(), want.GetValue()) {
			c.Failf("as the standby opened, %s was read as %v, and not %v", seen.key, seen.item, want)
		}
	}
	c.Settle()
}

// readAsItOpens notes what clients are told of some keys, until the storm is over.
func (s *standbyStorm) readAsItOpens(keys []string) {
	if s.over || len(keys) == 0 {
		return
	}
	s.c.After(s.c.between(time.Millisecond, 20*time.Millisecond), func() { s.readAsItOpens(keys) })
	key := pick(s.c, keys...)
	s.c.unjudged(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}, time.Second, func(response *seampb.Response) {
		if response.Error == nil && !s.over {
			s.c.counts.note(readsOfOpenings)
			s.seen = append(s.seen, seenKey{key, response.Item})
		}
	})
}

// keys returns those that have a value at the end of one of the last manifests.
func (p *growingPlace) keys() []string {
	all := map[string]bool{}
	for _, n := range p.names[max(len(p.names)-8, 0):] {
		if image, err := imageIn(p.Bucket, n.Timestamp); err == nil {
			for _, item := range image.items {
				all[string(item.Key)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// latest returns the last time that a restore could reach.
func (p *growingPlace) latest() int64 {
	t, err := backup.ReadTimeline(context.Background(), p)
	if err != nil {
		return math.MinInt64
	}
	return t.Latest().Timestamp
}

// requireImage compares the keys, and the records of request IDs that either still remembers.
func (c *Cluster) requireImage(b backup.Bucket, at int64) {
	want, err := imageIn(b, at)
	if err != nil {
		c.Failf("%w", err)
		return
	}
	items := map[string]*seampb.Item{}
	for _, item := range want.items {
		items[string(item.Key)] = item
	}
	c.requireItems(items)
	got, forgotten := map[string]int64{}, int64(0)
	read := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_CHANGES, Confirmed: true, Changes: &seampb.ChangesQuery{Records: true}}
	for read.Timestamp = c.answered(mutate("\xff", &seampb.Mutation{Kind: seampb.Mutation_DELETE})).Timestamp; read != nil && c.err == nil; {
		response := c.answered(&seampb.Request{Read: read.CloneVT()})
		if response.Error != nil {
			return
		}
		for _, r := range response.Changes.Records {
			if r.Committed != 0 {
				got[fmt.Sprintf("%s %x", r.Key, r.Id)] = r.Committed
			}
		}
		forgotten, read = max(forgotten, response.Changes.RequestThreshold), read.NextPage(response.Changes)
	}
	for _, records := range []map[string]int64{got, want.records} {
		maps.DeleteFunc(records, func(_ string, committed int64) bool { return committed <= forgotten })
	}
	if !maps.Equal(got, want.records) {
		c.Failf("as of %d the cluster has the records %v, and the files have %v", at, got, want.records)
	}
}

// answered fails the run if a request to the opened standby gets an error, which would otherwise read as an absent key.
func (c *Cluster) answered(request *seampb.Request) *seampb.Response {
	response := c.unjudged(request, progressLimit, nil).Wait()
	if response.Error != nil {
		c.Failf("the opened standby fails%s: %s", fields(request), response.Error.Message)
	}
	return response
}

func mutate(key string, m *seampb.Mutation) *seampb.Request {
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: m}}
}
