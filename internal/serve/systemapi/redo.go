package systemapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Redo makes again the changes of settings and policies that some audit entries describe. It passes over one whose text was cut short.
func Redo(records system.Records, entries []*seampb.AuditEntry) (_ system.Records, all bool) {
	c, err := system.Decode(records)
	if err != nil {
		return records, false
	}
	all = true
	for _, e := range entries {
		all = len(e.Detail) <= maxDetail && redo(c, e) && all
	}
	records = slices.DeleteFunc(slices.Clone(records), func(r *seampb.SystemRecord) bool { return r.Key == system.SettingsKey || r.Key == system.PoliciesKey })
	return append(records,
		&seampb.SystemRecord{Key: system.SettingsKey, Value: wire.Encode(&seampb.ClusterSettings{Assignments: c.Settings})},
		&seampb.SystemRecord{Key: system.PoliciesKey, Value: wire.Encode(&seampb.Policies{Policies: c.Policies})}), all
}

func redo(c *system.Copy, e *seampb.AuditEntry) bool {
	if strings.HasPrefix(e.Action, "config ") {
		return redoSettings(c, e.Detail)
	}
	var span keys.Span
	if _, err := fmt.Sscanf(e.Detail, "[%q, %q)", &span.Start, &span.End); err != nil {
		return false
	}
	replicas, zone, _ := strings.Cut(strings.TrimPrefix(e.Detail, span.String()), " leader-zone=")
	c.Policies = c.Policies.Edit(span, func(p *seampb.Policy) {
		if e.Action == "policy drop" {
			system.Clear(p)
		}
		_, _ = fmt.Sscanf(replicas, " replicas=%d", &p.Replicas) // what the entry does not name stays
		if _, text, named := strings.Cut(replicas, " expire-after="); named {
			after, _ := time.ParseDuration(text)
			p.ExpireAfter = int64(after)
		}
		_, _ = fmt.Sscanf(zone, "%q", &p.LeaderZone)
	})
	return true
}

func redoSettings(c *system.Copy, detail string) bool {
	var set, unset []string
	for word := range strings.FieldsSeq(detail) {
		if strings.Contains(word, "=") {
			set = append(set, word)
		} else {
			unset = append(unset, word)
		}
	}
	next, err := settings.Change(c.Settings, set, unset)
	if err == nil {
		c.Settings = next
	}
	return err == nil
}
