package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// describeWithin is how long a node has to show that it has survived.
	describeWithin = 10 * time.Second
	// meetWithin is how long nodes that have just started have to hear from each other.
	meetWithin = 8 * time.Second
	// endWithin is how long a store has to stop and open again.
	endWithin = 2 * time.Minute
	// aliveWithin is how long a node that is at work has to show that it still runs.
	aliveWithin = time.Minute
	// filesAtOnce is how many files each node works on.
	filesAtOnce = 4
	pieceBytes  = 1 << 20
)

// Salvage is one run of "seam salvage". Its methods are its steps, in order.
type Salvage struct {
	Cluster string
	// Survivors are the stores that have answered, by ID.
	Survivors []*salvage.Survivor
	// Addrs has the address of every store that is not known to be gone.
	Addrs map[uint64]string
	// The caller may set these before the first step. The identities open a salvage that has finished already.
	Encryption *seampb.Encryption
	Identities []string

	silent      map[string]error
	client      *Client
	to          string
	authorities [][]byte
	// reachedAt is where each survivor answered, which need not be the address that it advertises.
	reachedAt map[uint64]string
	answers   map[uint64]*salvage.Description
}

// FindSurvivors asks the endpoints, and every node that any answer names. It changes nothing. to is the destination of the files.
//
// A copy of a folder names its originals' addresses, and they may be a cluster that is in use. So a node
// that gossip does not link to the endpoints is ended only if the operator has named it.
func (c *Client) FindSurvivors(ctx context.Context, to string) (*Salvage, error) {
	for began := time.Now(); ; {
		s, err := c.findSurvivors(ctx, to)
		if err != nil {
			return nil, err
		}
		if healthy := s.originals(); len(healthy) > 0 {
			return nil, fmt.Errorf("nothing was changed: the endpoints include old copies of folders, and %s have a majority of every range without them; "+
				"to end them too, name them in --endpoints", strings.Join(healthy, ", "))
		}
		apart, broken := s.unlinked(), s.unnamedBroken()
		if len(broken) > 0 {
			return nil, fmt.Errorf("nothing was changed: the stores at %s cannot open, so nothing shows whether the endpoints are their peers or copies of those; "+
				"to end and read them too, name them in --endpoints", strings.Join(broken, ", "))
		} else if len(apart) == 0 {
			return s, nil
		} else if time.Since(began) > meetWithin || !sleep.For(ctx, meetWithin/20) {
			return nil, fmt.Errorf("nothing was changed: the endpoints do not hear from %s, which answer, so one side is cut off or runs on copies; "+
				"to end both sides, name them all in --endpoints", strings.Join(apart, ", "))
		}
	}
}

// originals returns the addresses of the survivors that were not named, if they need no salvage and were found through an old copy.
func (s *Salvage) originals() (addrs []string) {
	old, throughCopy := salvage.OldCopies(s.Survivors), false
	var others []*salvage.Survivor
	for _, v := range s.Survivors {
		if addr := s.reachedAt[v.Store]; slices.Contains(s.client.endpoints, addr) {
			throughCopy = throughCopy || old[v.Store]
		} else if !old[v.Store] && !v.Ended {
			others, addrs = append(others, v), append(addrs, addr)
		}
	}
	if !throughCopy || slices.ContainsFunc(salvage.Plan(others, nil), func(s *salvage.Source) bool { return s.Support < salvage.Support_UNRECORDED }) {
		return nil
	}
	return addrs
}

// unnamedBroken returns the addresses of the stores that cannot open, and were neither named nor ended before. No endpoint can hear from those.
func (s *Salvage) unnamedBroken() (addrs []string) {
	for _, v := range s.Survivors {
		if addr := s.reachedAt[v.Store]; v.Broken != "" && !v.Ended && !slices.Contains(s.client.endpoints, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// unlinked returns the addresses of the survivors with running replicas that no endpoint hears from, even through others.
func (s *Salvage) unlinked() (addrs []string) {
	linked := map[uint64]bool{}
	var link func(store uint64)
	link = func(store uint64) {
		if !linked[store] {
			linked[store] = true
			for _, heard := range s.answers[store].GetLive() {
				link(heard)
			}
		}
	}
	for store, addr := range s.reachedAt {
		if slices.Contains(s.client.endpoints, addr) {
			link(store)
		}
	}
	for _, v := range s.Survivors {
		if !linked[v.Store] && !v.Ended && !s.answers[v.Store].Barred && len(v.Replicas) > 0 {
			addrs = append(addrs, s.reachedAt[v.Store])
		}
	}
	return addrs
}

func (c *Client) findSurvivors(ctx context.Context, to string) (*Salvage, error) {
	s := &Salvage{
		client: c, to: to, Addrs: map[uint64]string{}, silent: map[string]error{}, reachedAt: map[uint64]string{}, answers: map[uint64]*salvage.Description{},
	}
	var asked []string
	for next := c.endpoints; len(next) > 0; {
		answers, failures := make([]*salvage.Description, len(next)), make([]error, len(next))
		var wg sync.WaitGroup
		for i, addr := range next {
			wg.Go(func() { answers[i], failures[i] = s.describe(ctx, addr) })
		}
		wg.Wait()
		for i, addr := range next {
			if Code(failures[i]) == codes.PermissionDenied {
				return nil, failures[i]
			} else if failures[i] != nil {
				s.silent[addr] = failures[i]
			} else if err := s.take(addr, answers[i], len(asked) == 0); err != nil {
				return nil, err
			}
		}
		asked = append(asked, next...)
		next = slices.DeleteFunc(s.named(), func(addr string) bool { return slices.Contains(asked, addr) })
	}
	if err := s.findHeld(ctx, asked); err != nil {
		return nil, err
	}
	if len(s.Survivors) == 0 {
		return nil, fmt.Errorf("no endpoint has a store to salvage: %s", strings.Join(s.Missing(), "; "))
	}
	slices.SortFunc(s.Survivors, func(a, b *salvage.Survivor) int { return cmp.Compare(a.Store, b.Store) })
	return s, ctx.Err()
}

// findHeld adds the stores that were declared gone, know it, and were kept because a range needed them.
func (s *Salvage) findHeld(ctx context.Context, asked []string) error {
	var addrs []string
	for _, d := range s.answers {
		addrs = append(addrs, d.Gone...)
	}
	slices.Sort(addrs)
	addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return slices.Contains(asked, addr) })
	answers := make([]*salvage.Description, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		wg.Go(func() { answers[i], _ = s.describe(ctx, addr) })
	}
	wg.Wait()
	for i, d := range answers {
		if d.GetBarred() {
			if err := s.take(addrs[i], d, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// Missing says why each node that was asked, and is no survivor, takes no part. It also names the stores that cannot open or were set aside.
func (s *Salvage) Missing() []string {
	reasons := []string{}
	for _, addr := range slices.Sorted(maps.Keys(s.silent)) {
		forwarded := slices.ContainsFunc(s.Survivors, func(v *salvage.Survivor) bool { return s.Addrs[v.Store] == addr })
		if slices.Contains(s.client.endpoints, addr) || slices.Contains(s.addresses(), addr) && !forwarded { // or its store has moved since
			reasons = append(reasons, s.silent[addr].Error())
		}
	}
	for _, v := range s.Survivors {
		if v.Broken != "" {
			reasons = append(reasons, fmt.Sprintf("%s: the store cannot open, so it has no vote, and gives only what can be read of it: %s", s.reachedAt[v.Store], v.Broken))
		}
		for _, path := range s.answers[v.Store].Aside {
			reasons = append(reasons, fmt.Sprintf(`%s: the store in %s was set aside, and may have writes that a doubtful span lacks: see "A store is damaged" in docs/runbooks.md`, s.reachedAt[v.Store], path))
		}
	}
	return reasons
}

// Boot names the present opening of a survivor's store.
func (s *Salvage) Boot(store uint64) uint64 { return s.answers[store].GetBoot() }

func (s *Salvage) addresses() []string { return slices.Compact(slices.Sorted(maps.Values(s.Addrs))) }

// named returns every address in any answer. Two may be of one store, if its folder was copied.
func (s *Salvage) named() (addrs []string) {
	for _, d := range s.answers {
		addrs = slices.AppendSeq(addrs, maps.Values(d.Members))
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func (s *Salvage) take(addr string, d *salvage.Description, isEndpoint bool) error {
	store := d.Survivor.Store
	switch s.Cluster = cmp.Or(s.Cluster, d.Cluster); {
	case d.Cluster != s.Cluster && isEndpoint:
		return fmt.Errorf("the endpoints are in two clusters, %s and %s", s.Cluster, d.Cluster)
	case d.Cluster != s.Cluster:
		s.silent[addr] = fmt.Errorf("%s: the node is in cluster %s", addr, d.Cluster)
	case s.answers[store] == nil:
		s.Survivors, s.reachedAt[store], s.answers[store] = append(s.Survivors, d.Survivor), addr, d
		s.authorities = append(s.authorities, d.Authorities...)
		for member, at := range d.Members {
			if member == store || s.answers[member] == nil {
				s.Addrs[member] = at
			}
		}
	case s.answers[store].Boot != d.Boot:
		return fmt.Errorf("%s and %s run on copies of one folder: stop the one that is not wanted", s.reachedAt[store], addr)
	}
	return nil
}

// ask makes one call of the service.
func ask[Req, Resp any](ctx context.Context, s *Salvage, addr string,
	method func(salvage.SalvageClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (Resp, error) {
	return call(s.client, addr, func(conn *grpc.ClientConn) (Resp, error) { return method(salvage.NewSalvageClient(conn), ctx, req) })
}

// describe waits for a node whose store is opening, as it does just after an earlier run has ended it.
func (s *Salvage) describe(ctx context.Context, addr string) (*salvage.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, describeWithin)
	defer cancel()
	for {
		d, err := ask(ctx, s, addr, salvage.SalvageClient.Describe, &salvage.DescribeRequest{Version: version.Newest})
		if Code(err) != codes.Aborted || !sleep.For(ctx, surveyPause) {
			return d, err
		}
	}
}

// eachSurvivor calls fn for all at once.
func (s *Salvage) eachSurvivor(fn func(i int, addr string) error) error {
	var g errgroup.Group
	for i, survivor := range s.Survivors {
		g.Go(func() error { return fn(i, s.reachedAt[survivor.Store]) })
	}
	return g.Wait()
}

// Probe makes sure that every survivor can write to the destination, and sees there what the next one has written.
// It returns the manifest that is there already, if any.
func (s *Salvage) Probe(ctx context.Context) (*backup.Manifest, error) {
	first, found := rand.Uint64(), make([]*backup.Manifest, len(s.Survivors))
	round := func(ctx context.Context, step salvage.ProbeRequest_Step, shift int) error {
		ctx, cancel := context.WithTimeout(ctx, endWithin)
		defer cancel()
		return s.eachSurvivor(func(i int, addr string) error {
			req := &salvage.ProbeRequest{To: s.Encryption.Guard(s.to), Encryption: s.Encryption, Identities: s.Identities, Step: step, Nonce: first + uint64((i+shift)%len(found))}
			resp, err := ask(ctx, s, addr, salvage.SalvageClient.Probe, req)
			if err != nil && s.Encryption != nil && strings.Contains(err.Error(), fmt.Sprintf("%q is no absolute path", req.To)) {
				return fmt.Errorf("%s runs an earlier release, which cannot encrypt: start it with this one", addr)
			}
			found[i] = cmp.Or(found[i], resp.GetManifest())
			return err
		})
	}
	defer round(ctx, salvage.ProbeRequest_DELETE, 0) // an empty file that stays does no harm
	if err := round(ctx, salvage.ProbeRequest_WRITE, 0); err != nil {
		return nil, err
	}
	err := round(ctx, salvage.ProbeRequest_READ, 1)
	if err == nil && found[0].GetSalvage() != nil {
		check := &salvage.ProbeRequest{To: s.Encryption.Guard(s.to), Encryption: s.Encryption, Identities: s.Identities, Step: salvage.ProbeRequest_CHECK}
		_, err = ask(ctx, s, s.reachedAt[s.Survivors[0].Store], salvage.SalvageClient.Probe, check)
	}
	return found[0], err
}

// NotePlan records in the destination that the operator is shown a plan with just these survivors.
func (s *Salvage) NotePlan(ctx context.Context) error { return s.enroll(ctx, true) }

// CheckPlan requires that the survivors have every disk that the last plan had, or any run since. It must come before End.
func (s *Salvage) CheckPlan(ctx context.Context) error { return s.enroll(ctx, false) }

func (s *Salvage) enroll(ctx context.Context, only bool) error {
	ctx, cancel := context.WithTimeout(ctx, endWithin)
	defer cancel()
	req := &salvage.EnrollRequest{To: s.to, Only: only}
	for _, v := range s.Survivors {
		req.Disks = append(req.Disks, &salvage.EnrollRequest_Disk{Store: v.Store, Incarnation: v.Incarnation, Addr: s.Addrs[v.Store]})
	}
	resp, err := ask(ctx, s, s.reachedAt[s.Survivors[0].Store], salvage.SalvageClient.Enroll, req)
	if absent := resp.GetAbsent(); len(absent) > 0 {
		return fmt.Errorf("the plan has changed, as it counted on a node that is now down, has rebooted or has another disk (%s): "+
			"start it, or read the new plan by leaving out --yes", strings.Join(absent, ", "))
	}
	return err
}

// End ends every survivor, and takes its description anew. It leaves none out, since the operator has agreed to a plan with them all.
func (s *Salvage) End(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, endWithin)
	defer cancel()
	return s.eachSurvivor(func(i int, addr string) error {
		store := s.Survivors[i].Store
		for {
			d, err := s.describe(ctx, addr)
			if v := d.GetSurvivor(); v.GetEnded() && v.Store == store {
				v.Outdated, v.Heard = v.Outdated || s.Survivors[i].Outdated, append(v.Heard, s.Survivors[i].Heard...)
				s.Survivors[i], s.answers[store].Boot = v, d.Boot
				return nil
			} else if err == nil {
				_, err = ask(ctx, s, addr, salvage.SalvageClient.End, &salvage.EndRequest{Store: store})
			}
			if Code(err) == codes.FailedPrecondition || !sleep.For(ctx, surveyPause) {
				return cmp.Or(err, ctx.Err())
			}
		}
	})
}

// Export has the survivors write their files. progress is told of each step of each pass.
func (s *Salvage) Export(ctx context.Context, progress func(pass string, done, left int)) (*salvage.Result, error) {
	return salvage.Run(s.Survivors, endedStores{s, ctx, progress})
}

type endedStores struct {
	salvage  *Salvage
	ctx      context.Context
	progress func(pass string, done, left int)
}

func (e endedStores) Examine(requests []*salvage.Request) ([]*salvage.Response, error) {
	return e.askAll("settling", salvage.SalvageClient.Examine, requests)
}

func (e endedStores) Export(requests []*salvage.Request) ([]*salvage.Response, error) {
	for _, req := range requests {
		req.To, req.Encryption = e.salvage.Encryption.Guard(e.salvage.to), e.salvage.Encryption
	}
	return e.askAll("writing files", salvage.SalvageClient.Export, requests)
}

func (e endedStores) askAll(pass string, method piecewise, requests []*salvage.Request) ([]*salvage.Response, error) {
	var mu sync.Mutex
	responses, done, slots := make([]*salvage.Response, len(requests)), 0, map[uint64]chan struct{}{}
	for store := range e.salvage.reachedAt {
		slots[store] = make(chan struct{}, filesAtOnce)
	}
	g, ctx := errgroup.WithContext(e.ctx)
	for i, req := range requests {
		g.Go(func() (err error) {
			slots[req.Store] <- struct{}{}
			defer func() { <-slots[req.Store] }()
			if responses[i], err = e.salvage.send(ctx, req.Store, method, req); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done++
			e.progress(pass, done, len(requests)-done)
			return nil
		})
	}
	return responses, g.Wait()
}

// Finish writes the manifest, with the report that the new cluster will keep.
func (s *Salvage) Finish(ctx context.Context, result *salvage.Result, report []byte) error {
	slices.SortFunc(s.authorities, slices.Compare)
	req := result.Finishing(s.Cluster, &backup.Salvage{Report: report, Addresses: s.addresses(), Authorities: slices.CompactFunc(s.authorities, slices.Equal)})
	req.To, req.Encryption = s.Encryption.Guard(s.to), s.Encryption
	_, err := s.send(ctx, s.Survivors[0].Store, salvage.SalvageClient.Finish, req)
	return err
}

type piecewise = func(salvage.SalvageClient, context.Context, ...grpc.CallOption) (grpc.ClientStreamingClient[salvage.Piece, salvage.Response], error)

// send makes a call whose request goes in pieces.
func (s *Salvage) send(ctx context.Context, store uint64, method piecewise, req proto.Message) (*salvage.Response, error) {
	data, err := proto.Marshal(req)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(s.awaitSilence(ctx, s.reachedAt[store])) }()
	resp, err := call(s.client, s.reachedAt[store], func(conn *grpc.ClientConn) (*salvage.Response, error) {
		stream, err := method(salvage.NewSalvageClient(conn), ctx)
		if err != nil {
			return nil, err
		}
		for piece := range slices.Chunk(data, pieceBytes) {
			_ = stream.Send(&salvage.Piece{Data: piece}) // CloseAndRecv tells why it failed.
		}
		return stream.CloseAndRecv()
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return resp, nil
}

// awaitSilence returns once a node has stopped answering, or ctx ends. A refusal is an answer. The work itself may take any time.
func (s *Salvage) awaitSilence(ctx context.Context, addr string) error {
	for sleep.For(ctx, aliveWithin/10) {
		ctx, cancel := context.WithTimeout(ctx, aliveWithin)
		_, err := call(s.client, addr, func(conn *grpc.ClientConn) (*seampb.StatusResponse, error) {
			return seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
		})
		if cancel(); Code(err) == codes.DeadlineExceeded {
			return err
		}
	}
	return ctx.Err()
}
