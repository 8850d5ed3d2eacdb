package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

// soleVoterWithin is how long a sole voter has to describe its ranges.
const soleVoterWithin = 5 * time.Second

// undeclared lists the damaged stores that were set aside, and the unused ones that were discarded, which have no tenure,
// while they may yet be declared gone. It belongs to the running instance's disown, and between instances to supervise.
type undeclared struct {
	folder membership.Folder
	stores []*membership.Record
	// unsaved is set while the disk refuses the list, which must not hold up a refill.
	unsaved bool
	// damaged is the IDs of those that have a tenure. Anyone may read it.
	damaged atomic.Pointer[[]uint64]
}

func loadUndeclared(folder membership.Folder) *undeclared {
	u := &undeclared{folder: folder, stores: folder.Damaged()}
	u.publish()
	return u
}

func (u *undeclared) add(old *membership.Record) {
	same := func(r *membership.Record) bool { return r.Store == old.Store }
	u.stores = append(slices.DeleteFunc(u.stores, same), old)
	u.save()
}

// review drops the stores whose matter is settled.
func (u *undeclared) review(settle func(*membership.Record) bool) {
	before := len(u.stores)
	if u.stores = slices.DeleteFunc(u.stores, settle); u.unsaved || len(u.stores) < before {
		u.save()
	}
}

func (u *undeclared) save() {
	u.publish()
	u.unsaved = u.folder.SaveDamaged(u.stores) != nil
}

func (u *undeclared) publish() {
	var damaged []uint64
	for _, r := range u.stores {
		if r.Tenure != nil {
			damaged = append(damaged, r.Store)
		}
	}
	u.damaged.Store(&damaged)
}

// labelOf names a store in its last start. The proof is of that start alone: a folder of an
// earlier one may have writes that were given up when a backup took its place.
func labelOf(old *membership.Record) string {
	return fmt.Sprintf("%d %x", old.Store, old.Tenure.GetBoot())
}

// disown declares each damaged store gone, once its ranges have replaced it, and none is disputed.
func (in *instance) disown() {
	in.n.undeclared.review(func(old *membership.Record) bool {
		if old.Tenure == nil {
			return in.members().DisownUnused(old.Store, in.sparedBy)
		}
		settled, gone := in.members().Disown(old, in.replacedBy)
		if gone {
			_ = in.n.folder().ReleaseStore(labelOf(old), in.members().ClusterID()) // if it fails, the folder is left to an operator
		}
		return settled
	})
}

// sparedBy is replacedBy for an unused store. Ranges that wait for it can confirm nothing, so their only voter is asked.
func (in *instance) sparedBy(store uint64) []uint64 {
	if voters := in.n.directory.Lookup(nil).GetRange().Voters(); len(voters) == 1 {
		nodes := in.n.operator(in.n.addr)
		defer nodes.Close()
		ctx, cancel := context.WithTimeout(in.ctx, soleVoterWithin)
		defer cancel()
		voter, _ := in.members().View().Member(voters[0])
		answer, err := nodes.Inspect(ctx, voter.Facts.GetAddr(), new(seampb.InspectRequest))
		if err == nil && answer.Store == voter.Store && inquiry.AwaitsInVain(answer, store) {
			return voters
		}
	}
	return in.replacedBy(store)
}

// replacedBy returns the stores that hold the ranges, if those confirm that they do without a store.
func (in *instance) replacedBy(store uint64) []uint64 {
	named := func(r *seampb.Route) bool { return r.Range.OnStore(store) != nil }
	if slices.ContainsFunc(in.n.directory.Span(keys.Span{}, 0), named) { // the ranges need not be troubled yet
		return nil
	}
	if tiling := in.confirmRanges(); inquiry.MayDisown(store, tiling) == nil {
		return tiling.Stores()
	}
	return nil
}
