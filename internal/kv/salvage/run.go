package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
)

// A file takes no more sources once it has this much live data, or this many.
const fileBytes, fileSources = 32 << 20, 256

// Stores takes requests to the ended stores, all at once if it can, and returns the responses in their order.
type Stores interface {
	Examine([]*Request) ([]*Response, error)
	Export([]*Request) ([]*Response, error)
}

// Result is a salvage that lacks only its manifest.
type Result struct {
	Sources []*Source
	Doubts  []*Doubt
	Files   []string
	// Unreadable are the parts of sources that were passed over for damage.
	Unreadable []*Source
	// First is the state of the first range, if a replica of it is left. It has any earlier salvage's report.
	First *wire.RangeState
	// System is its system keyspace, or else the survivors' copy of the settings and policies.
	System []*seampb.SystemRecord
}

// Forecast returns the part of a result that the plan gives.
func Forecast(survivors []*Survivor, unreadable []*Source) *Result {
	// A range's state is in memory, so no bad page costs it.
	whole := catchUp(survivors, nil)
	r := &Result{Sources: Plan(survivors, unreadable), Unreadable: unreadable, First: firstRange(bestOffers(whole, nil).At(nil), whole)}
	if r.System = r.First.GetSystem(); r.First == nil {
		r.System = commonestSystem(survivors)
	}
	return r
}

// commonestSystem returns the copy of the settings and policies that most survivors have.
func commonestSystem(survivors []*Survivor) (records []*seampb.SystemRecord) {
	most := 0
	for _, s := range survivors {
		count := 0
		for _, other := range survivors {
			count += int(bit(slices.EqualFunc(s.System, other.System, (*seampb.SystemRecord).EqualVT)))
		}
		if count > most && len(s.System) > 0 {
			most, records = count, s.System
		}
	}
	return records
}

var errUnreadable = errors.New("a source is unreadable")

// Run plans, settles and exports what some ended stores hold. If a replica proves to be damaged, it begins again without the damaged part.
func Run(survivors []*Survivor, stores Stores) (*Result, error) {
	if slices.ContainsFunc(survivors, func(s *Survivor) bool { return !s.Ended }) {
		return nil, errors.New("a store has not ended")
	}
	r, err := &Result{}, errUnreadable
	broken, lending := slices.ContainsFunc(survivors, func(s *Survivor) bool { return s.Broken != "" }), false
	for errors.Is(err, errUnreadable) {
		if !lending && (broken || len(r.Unreadable) > 0) {
			if survivors, err = withStretches(survivors, stores); err != nil {
				return nil, err
			}
			lending = true
		}
		r = Forecast(survivors, r.Unreadable)
		err = r.carryOut(survivors, carrier{stores: stores, survivors: survivors, lenders: sync.OnceValue(func() []*Source { return lenders(survivors, r.Unreadable) })})
	}
	return r, err
}

// askForValues finds out which of the values that the sources borrow nobody can lend. Those change the plan.
func (r *Result) askForValues(c carrier) (err error) {
	used := map[replicaID]bool{}
	for _, s := range r.Sources {
		used[s.replica()] = true
	}
	for _, u := range r.Unreadable {
		if !u.Values || u.Asked || !used[u.replica()] {
			continue
		}
		values, failure := c.borrow(u.Store, &Hole{Start: u.Start, End: u.End})
		if failure != nil {
			return failure
		}
		lost := len(slices.DeleteFunc(slices.Clone(values), (*Value).exact))
		u.Asked, u.Holes, u.Reason = true, lossyHoles(values), fmt.Sprintf("it has lost %d values, and other replicas had %d of them", len(values), len(values)-lost)
		if lost > 0 {
			err = errUnreadable
		}
	}
	return err
}

func (r *Result) carryOut(survivors []*Survivor, stores carrier) error {
	if err := r.askForValues(stores); err != nil {
		return err
	}
	requests := assign(r.Sources, survivors)
	if err := r.rewindStandby(requests); err != nil {
		return err
	}
	if err := r.settle(requests, stores); err != nil {
		return err
	}
	responses, err := r.check(stores.Export(requests))
	for _, response := range responses {
		r.Files = append(r.Files, response.File)
	}
	return err
}

// rewindStandby has a standby's ranges go back to the last time that they all had, as an opening does (R78).
func (r *Result) rewindStandby(requests []*Request) error {
	i := slices.IndexFunc(r.System, func(record *seampb.SystemRecord) bool { return record.Key == system.StandbyKey })
	if i < 0 {
		return nil
	}
	standby := new(seampb.Standby)
	for _, req := range requests {
		for _, part := range req.Parts {
			if part.Source.Following {
				part.Standby = standby
			}
		}
	}
	return standby.UnmarshalVT(r.System[i].Value)
}

// firstRange returns the state as of the last entry that is taken from a source.
func firstRange(source *Source, survivors []*Survivor) (state *wire.RangeState) {
	for _, s := range survivors {
		for _, r := range s.Replicas {
			for _, stage := range r.Stages {
				if s.Store == source.Store && stage.State.Range.Id == source.Range && stage.Index <= source.Through {
					state = stage.State
				}
			}
		}
	}
	return state
}

// Finishing returns the request that writes the manifest.
func (r *Result) Finishing(cluster string, about *backup.Salvage) *FinishRequest {
	m := &backup.Manifest{Cluster: cluster, Salvage: about, System: r.System}
	for _, s := range r.Sources {
		if s.Support == Support_NONE {
			m.Spans = append(m.Spans, &backup.Span{Start: s.Start, End: s.End, Doubtful: true, Intact: 1}) // 0 would be an upgrade's doubt, which lost no write
		}
	}
	return &FinishRequest{Manifest: m, Files: r.Files}
}

// Finish completes a request's manifest, and writes it.
func Finish(ctx context.Context, req *FinishRequest, to backup.Bucket) error {
	if req.Manifest == nil {
		return errors.New("the request has no manifest")
	}
	for _, name := range req.Files {
		spans, err := backup.ListSpans(ctx, to, name)
		if err != nil {
			return err
		}
		req.Manifest.Spans = append(req.Manifest.Spans, spans...)
	}
	return backup.WriteManifest(ctx, to, req.Manifest)
}

// CheckFiles fails if a finished salvage has lost a file, or the end of one.
func CheckFiles(ctx context.Context, in backup.Bucket) error {
	m, err := backup.ReadManifest(ctx, in)
	seen := map[string]bool{"": true}
	for _, span := range m.GetSpans() {
		if seen[span.File] {
			continue
		}
		seen[span.File] = true
		if _, err := backup.ReadIndex(ctx, in, span.File); err != nil {
			return fmt.Errorf("the place holds a salvage that cannot be restored, so choose another folder: %w", err)
		}
	}
	return err
}

// settle fills in the requests' parts, and the doubts.
func (r *Result) settle(requests []*Request, stores Stores) error {
	var sought []*seampb.SessionStep
	for {
		parts, err := r.examine(requests, stores, sought)
		if err != nil {
			return err
		}
		var unproven []*Batch
		if r.Doubts, unproven = settleAll(parts); len(unproven) == 0 || sought != nil {
			return nil
		}
		for _, b := range unproven {
			sought = append(sought, b.Step)
		}
	}
}

func (r *Result) examine(requests []*Request, stores Stores, sought []*seampb.SessionStep) ([]examined, error) {
	var questions []*Request
	for _, req := range requests {
		questions = append(questions, &Request{Store: req.Store, Incarnation: req.Incarnation, Parts: req.Parts, Sought: sought})
	}
	responses, err := r.check(stores.Examine(questions))
	if err != nil {
		return nil, err
	}
	var parts []examined
	for i, req := range requests {
		for j, part := range req.Parts {
			parts = append(parts, examined{part, responses[i].Sessions[j]})
		}
	}
	for _, s := range r.Sources {
		if s.Support == Support_NONE {
			parts = append(parts, examined{Part: &Part{Source: s}})
		}
	}
	return parts, nil
}

// check notes the sources that could not be read.
func (r *Result) check(responses []*Response, err error) ([]*Response, error) {
	if err != nil {
		return nil, err
	}
	for _, response := range responses {
		if len(response.Unreadable) > 0 {
			r.Unreadable, err = append(r.Unreadable, response.Unreadable...), errUnreadable
		}
	}
	return responses, err
}

// assign returns one request for each file.
func assign(sources []*Source, survivors []*Survivor) (requests []*Request) {
	for _, survivor := range survivors {
		var file *Request
		var size int64
		for _, s := range sources {
			if s.Store != survivor.Store {
				continue
			}
			if file == nil || size >= fileBytes || len(file.Parts) == fileSources {
				file, size = &Request{Store: s.Store, Incarnation: survivor.Incarnation}, 0
				requests = append(requests, file)
			}
			file.Parts, size = append(file.Parts, &Part{Source: s}), size+s.LiveBytes+s.lentBytes()
		}
	}
	return requests
}
