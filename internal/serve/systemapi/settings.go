package systemapi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// GetSettings returns those that have been set for the cluster.
func (s *Service) GetSettings(ctx context.Context, _ *seampb.GetSettingsRequest) (*seampb.ClusterSettings, error) {
	return settingsIn(s.ask(ctx, nil, system.SettingsKey))
}

// ChangeSettings makes all the changes or none.
func (s *Service) ChangeSettings(ctx context.Context, req *seampb.ChangeSettingsRequest) (*seampb.ClusterSettings, error) {
	action := "config set"
	if len(req.Set) == 0 {
		action = "config reset"
	}
	return settingsIn(s.commitUndoable(ctx, change{req.Nonce, action, strings.Join(slices.Concat(req.Set, req.Unset), " "),
		func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
			puts, err := putSettings(c, c.Settings, req.Set, req.Unset)
			if err == nil {
				err = s.checkReplicas(uint32(settings.Default().Over(req.Set).Replicas))
			}
			if err != nil {
				return nil, err
			}
			own, err := c.OwnSettings(slices.Concat(req.Set, req.Unset))
			return append(puts, own), err
		}}))
}

// Import takes over another cluster's settings, policies, audit trail and cursors' names. Status tells if this one has too few nodes for them.
func (s *Service) Import(ctx context.Context, req *seampb.ImportRequest) (*seampb.ClusterSettings, error) {
	other, entries, err := imported(req.Records)
	if err != nil {
		return nil, err
	}
	return settingsIn(s.commit(ctx, change{req.Nonce, "import", strings.Join(other.Settings, " "),
		func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
			taken, err := c.Import(other, req.Follows)
			if err != nil {
				return nil, err
			}
			puts, err := putTaken(c, taken)
			return slices.Concat(puts, entries, s.inheritCursors(c, other)), err
		}}))
}

func (s *Service) inheritCursors(c, other *system.Copy) []*seampb.SystemUpdate_Put {
	if s.cfg.Version() < uint32(version.Five) {
		return nil
	}
	return c.InheritCursors(other)
}

// imported checks another cluster's records, and returns the puts that add its audit trail, and the folders of its archives.
func imported(records system.Records) (*system.Copy, []*seampb.SystemUpdate_Put, error) {
	other, err := system.Decode(records)
	if err != nil {
		return nil, nil, status.Errorf(codes.InvalidArgument, "the system records are unreadable: %v", err)
	}
	if !other.Policies.WellFormed() {
		return nil, nil, status.Error(codes.InvalidArgument, "the policies are unreadable")
	}
	var entries []*seampb.SystemUpdate_Put
	if folders := other.Records.Get(system.ArchiveFoldersKey); folders != nil {
		entries = append(entries, &seampb.SystemUpdate_Put{Key: system.ArchiveFoldersKey, Value: folders})
	}
	for _, t := range trims {
		trail := other.Records.Under(t.Prefix)
		if _, err := entriesIn(trail); err != nil {
			return nil, nil, status.Errorf(codes.InvalidArgument, "the records under %s are unreadable", t.Prefix)
		}
		for _, r := range Trimmed(trail) { // a write spares its own entries, so a trail can be over its room
			entries = append(entries, &seampb.SystemUpdate_Put{Key: r.Key, Value: r.Value, IfAbsent: true})
		}
	}
	return other, entries, nil
}

// putTaken gives a cluster another's settings and policies, beneath its own.
func putTaken(c *system.Copy, taken system.Taken) ([]*seampb.SystemUpdate_Put, error) {
	puts, err := putSettings(c, settings.Beneath(taken.Own, taken.Others), nil, nil)
	if err != nil {
		return nil, err
	}
	policies, err := c.SetPolicies(taken.Policies)
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "with this cluster's own, %v", err)
	}
	return append(puts, policies, taken.Followed), nil
}

func putSettings(c *system.Copy, from, set, unset []string) ([]*seampb.SystemUpdate_Put, error) {
	next, err := settings.Change(from, set, unset)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return []*seampb.SystemUpdate_Put{c.Records.Replace(system.SettingsKey, wire.Encode(&seampb.ClusterSettings{Assignments: next}))}, nil
}

func settingsIn(c *system.Copy, err error) (*seampb.ClusterSettings, error) {
	if err != nil {
		return nil, err
	}
	return &seampb.ClusterSettings{Assignments: c.Settings}, nil
}
