package backup

// A manifest has the system records as they were when it was written, which is after every time that it restores.
// Each change of the settings or policies leaves a record that undoes it, so the later ones can be taken back.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// AuditPrefix begins the system records that a manifest of changes leaves out, if an earlier manifest has them.
	AuditPrefix = "audit/"
	adminPrefix = AuditPrefix + "admin/"
	// An entry has its node's time, so one that was made just before a backup may seem later by auditSkew.
	auditSkew = int64(time.Second / 2)
)

// changedBy has the records that a restore takes back, by the first word of the actions that change them.
var changedBy = map[string]string{"config": "settings", "policy": "policies"}

// System returns the system records as of the image's time, with all the chain's audit entries, even those that its cluster had dropped.
// A change may lack its undo, if it is an earlier release's or there were too many.
// They are then those of the manifest before, and redo has the changes since, in order. They are not exact if no manifest is early enough.
func (im *Image) System() (records []*seampb.SystemRecord, redo []*seampb.AuditEntry, exact bool) {
	chain := im.chain()
	last := chain[len(chain)-1]
	if im.at == 0 { // a salvage
		return last.System, nil, true
	}
	t := im.trailOf(chain)
	exact = true
	for _, r := range last.System {
		if !strings.HasPrefix(r.Key, AuditPrefix) && r.Key != changedBy["config"] && r.Key != changedBy["policy"] {
			records = append(records, r)
		}
	}
	for _, key := range []string{changedBy["config"], changedBy["policy"]} {
		value, whole := t.undo(key, last)
		for i := len(chain) - 2; !whole && i >= 0; i-- {
			value, _ = t.undo(key, chain[i])
			if whole = !slices.ContainsFunc(chain[i].System, func(r *seampb.SystemRecord) bool { return slices.Contains(t.lacking[key], r.Key) }); whole {
				redo = append(redo, t.since(key, chain[i].Timestamp)...)
			}
		}
		if exact = exact && whole; len(value) > 0 {
			records = append(records, &seampb.SystemRecord{Key: key, Value: value})
		}
	}
	return append(records, t.entries...), redo, exact
}

// AuditedBy reports whether one of some records is under AuditPrefix, and of a change no later than a time.
func AuditedBy(records []*seampb.SystemRecord, r *seampb.SystemRecord, at int64) bool {
	undoKey := strings.Replace(r.Key, adminPrefix, seampb.UndoPrefix, 1)
	if i := slices.IndexFunc(records, func(u *seampb.SystemRecord) bool { return u.Key == undoKey }); i >= 0 && strings.HasPrefix(undoKey, seampb.UndoPrefix) {
		var u seampb.SystemUndo
		return u.UnmarshalVT(records[i].Value) == nil && u.Timestamp <= at
	}
	var e seampb.AuditEntry
	return strings.HasPrefix(r.Key, AuditPrefix) && e.UnmarshalVT(r.Value) == nil && e.Time <= at
}

// A trail is what the records under AuditPrefix say of an image's time.
type trail struct {
	// entries are those up to then, oldest first, and changes has those of them that changed each record of changedBy.
	entries []*seampb.SystemRecord
	changes map[string][]*seampb.AuditEntry
	// later undo the changes after it, newest first. lacking has, for each record, the keys of the later entries that none undoes.
	later   []*seampb.SystemUndo
	lacking map[string][]string
}

func (im *Image) trailOf(chain []*Manifest) trail {
	t, through := trail{changes: map[string][]*seampb.AuditEntry{}, lacking: map[string][]string{}}, im.at
	if im.at == chain[len(chain)-1].Timestamp {
		through += auditSkew
	}
	undos, seen := map[string]*seampb.SystemUndo{}, map[string]bool{}
	for _, m := range chain {
		for _, r := range m.System {
			u := new(seampb.SystemUndo)
			if name, is := strings.CutPrefix(r.Key, seampb.UndoPrefix); is && undos[adminPrefix+name] == nil && u.UnmarshalVT(r.Value) == nil {
				if undos[adminPrefix+name] = u; u.Timestamp > im.at {
					t.later = append(t.later, u)
				}
			}
		}
	}
	slices.SortStableFunc(t.later, func(a, b *seampb.SystemUndo) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	for _, m := range slices.Backward(chain) {
		for _, r := range slices.Backward(m.System) {
			if !strings.HasPrefix(r.Key, AuditPrefix) || strings.HasPrefix(r.Key, seampb.UndoPrefix) || seen[r.Key] {
				continue
			}
			var e seampb.AuditEntry
			_ = e.UnmarshalVT(r.Value) // the cluster refuses one that is unreadable
			verb, _, _ := strings.Cut(e.Action, " ")
			key, u, isLater := changedBy[verb], undos[r.Key], e.Time > through
			if seen[r.Key] = true; u != nil {
				isLater = u.Timestamp > im.at
			}
			switch {
			case key != "" && !isLater:
				t.changes[key] = append(t.changes[key], &e)
			case key != "" && u == nil:
				t.lacking[key] = append(t.lacking[key], r.Key)
			}
			if !isLater {
				t.entries = append(t.entries, r)
			}
		}
	}
	slices.Reverse(t.entries)
	return t
}

// undo returns a manifest's record less the later changes, and whether those were all taken back.
func (t trail) undo(key string, m *Manifest) (value []byte, whole bool) {
	if i := slices.IndexFunc(m.System, func(r *seampb.SystemRecord) bool { return r.Key == key }); i >= 0 {
		value = m.System[i].Value
	}
	left := slices.DeleteFunc(slices.Clone(t.later), func(u *seampb.SystemUndo) bool { return u.Key != key })
	for i := 0; i < len(left); i++ { // changes that were made at once may have committed in either order
		if before, ok := left[i].Before(value); ok {
			value, left, i = before, slices.Delete(left, i, i+1), -1
		}
	}
	return value, len(left) == 0 && len(t.lacking[key]) == 0
}

// since returns a record's changes that a manifest of some time may lack, oldest first. To repeat those that it has does no harm.
func (t trail) since(key string, at int64) []*seampb.AuditEntry {
	changes := slices.DeleteFunc(slices.Clone(t.changes[key]), func(e *seampb.AuditEntry) bool { return e.Time <= at-auditSkew })
	slices.Reverse(changes)
	return changes
}
