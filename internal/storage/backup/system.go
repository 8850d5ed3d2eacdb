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
	// maxAudited bounds the entries of the audit trail that an outline has. A cluster keeps fewer.
	maxAudited = 4096
	// An entry has its node's time, so one that was made just before a backup may seem later by auditSkew.
	auditSkew = int64(time.Second / 2)
)

// changedBy has the records that a restore takes back, by the first word of the actions that change them.
var changedBy = map[string]string{"config": "settings", "policy": "policies"}

// System returns the system records as of the image's time. They are not exact if the settings or policies
// were changed about then without an undo, by an earlier release or too often for the cluster to keep them all.
func (im *Image) System() (records []*seampb.SystemRecord, exact bool) {
	chain := im.chain()
	last := chain[len(chain)-1]
	if im.at == 0 { // a salvage
		return last.System, true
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
		if !whole && len(chain) > 1 { // the manifest before has nothing later, but lacks what was changed since
			before := chain[len(chain)-2]
			value, _ = t.undo(key, before)
			whole = t.changedAt[key] <= before.Timestamp
		}
		if exact = exact && whole; len(value) > 0 {
			records = append(records, &seampb.SystemRecord{Key: key, Value: value})
		}
	}
	return append(records, t.entries...), exact
}

// A trail is what the records under AuditPrefix say of an image's time.
type trail struct {
	// entries are those up to then, oldest first, and changedAt has the latest of them for each record of changedBy.
	entries   []*seampb.SystemRecord
	changedAt map[string]int64
	// later undo the changes after it, newest first. lacking has the records with a later change that none undoes.
	later   []*seampb.SystemUndo
	lacking map[string]bool
}

func (im *Image) trailOf(chain []*Manifest) trail {
	t, through := trail{changedAt: map[string]int64{}, lacking: map[string]bool{}}, im.at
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
			key, u, at, isLater := changedBy[verb], undos[r.Key], e.Time, e.Time > through
			if seen[r.Key] = true; u != nil {
				at, isLater = u.Timestamp, u.Timestamp > im.at
			}
			if isLater {
				t.lacking[key] = t.lacking[key] || u == nil
			} else if t.changedAt[key] = max(t.changedAt[key], at); len(t.entries) < maxAudited {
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
	return value, len(left) == 0 && !t.lacking[key]
}
