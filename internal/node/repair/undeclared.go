package repair

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/internal/membership"
)

// Undeclared lists the damaged stores that were set aside, and the unused ones that were discarded, which have no tenure,
// while they may yet be declared gone. Only Damaged may be called beside another method.
type Undeclared struct {
	folder membership.Folder
	stores []*membership.Record
	// unsaved is set while the disk refuses the list, which must not hold up a refill.
	unsaved bool
	// damaged is the IDs of those that have a tenure.
	damaged atomic.Pointer[[]uint64]
}

// LoadUndeclared reads the list.
func LoadUndeclared(folder membership.Folder) *Undeclared {
	u := &Undeclared{folder: folder, stores: folder.Damaged()}
	u.publish()
	return u
}

// Add lists a store, and saves the list.
func (u *Undeclared) Add(old *membership.Record) {
	same := func(r *membership.Record) bool { return r.Store == old.Store }
	u.stores = append(slices.DeleteFunc(u.stores, same), old)
	u.save()
}

// Review drops the stores whose matter is settled.
func (u *Undeclared) Review(settle func(*membership.Record) bool) {
	before := len(u.stores)
	if u.stores = slices.DeleteFunc(u.stores, settle); u.unsaved || len(u.stores) < before {
		u.save()
	}
}

// Damaged returns the IDs of those that were damaged.
func (u *Undeclared) Damaged() []uint64 { return *u.damaged.Load() }

func (u *Undeclared) save() {
	u.publish()
	u.unsaved = u.folder.SaveDamaged(u.stores) != nil
}

func (u *Undeclared) publish() {
	var damaged []uint64
	for _, r := range u.stores {
		if r.Tenure != nil {
			damaged = append(damaged, r.Store)
		}
	}
	u.damaged.Store(&damaged)
}

// LabelOf names a store in its last start. The proof is of that start alone: a folder of an
// earlier one may have writes that were given up when a backup took its place.
func LabelOf(old *membership.Record) string {
	return fmt.Sprintf("%d %x", old.Store, old.Tenure.GetBoot())
}
