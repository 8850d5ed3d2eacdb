package settings

import (
	"fmt"
	"slices"
	"strings"
)

// The cluster's settings are a list of assignments, each NAME=VALUE. A node's own --set overrides them.

// perNode says why a setting cannot be the cluster's.
var perNode = map[string]string{
	"log.max-bytes":             "it divides up one node's disk when that starts",
	"node.max-version":          "it holds back one node's program",
	"node.memory":               "it divides up one node's memory when that starts",
	"snapshot.max-staged-bytes": "it divides up one node's disk when that starts",
}

// retired says why a setting of an earlier release has no meaning now. Clusters and backups still hold those, so Parse passes over them.
var retired = map[string]string{"log.copy-rate": "the Raft log writes no copies"}

// PerNode reports whether only --set can change the setting.
func (d Definition) PerNode() bool { return perNode[d.Name] != "" }

// ClusterOnly reports whether --set cannot. Nodes that differed would add and drop replicas with each change of leader.
func (d Definition) ClusterOnly() bool { return d.Name == "replicas" }

// ParseOwn is Parse for a node's --set.
func ParseOwn(assignments []string) (Settings, error) {
	s, err := Parse(assignments)
	for _, d := range s.Definitions() {
		if value, given := Lookup(s.Given(), d.Name); given && d.ClusterOnly() {
			return s, fmt.Errorf(`%s is the same on every node: once the cluster runs, use "seam config set %[1]s=%s"`, d.Name, value)
		}
	}
	return s, err
}

// Given returns the assignments that Parse was given, once each and in their usual spelling.
func (s *Settings) Given() []string { return strings.Fields(s.given) }

// Lookup returns the value that some assignments give a setting, if any does.
func Lookup(assignments []string, name string) (value string, found bool) {
	for _, a := range assignments {
		if value, found = strings.CutPrefix(a, name+"="); found {
			return value, true
		}
	}
	return "", false
}

// Change returns the cluster's settings with some set and others unset, or says why it cannot be.
// It drops those that this program does not understand, so what a later release has stored stops no change after going back.
func Change(cluster, set, unset []string) ([]string, error) {
	defaults := Default()
	rest := slices.DeleteFunc(slices.Clone(cluster), func(a string) bool {
		name, text, _ := cut(a)
		return defaults.Set(name, text) != nil
	})
	for _, a := range slices.Concat(set, unset) {
		name, _, _ := cut(a)
		if why := perNode[name]; why != "" {
			return nil, fmt.Errorf("%s is not for the whole cluster, since %s: restart the node with --set", name, why)
		} else if why := retired[name]; why != "" {
			return nil, fmt.Errorf("%s is no longer a setting, since %s", name, why)
		}
		rest = slices.DeleteFunc(rest, func(old string) bool { return strings.HasPrefix(old, name+"=") })
	}
	for _, name := range unset {
		if _, err := defaults.Definition(name); err != nil {
			return nil, err
		}
	}
	s, err := Parse(append(rest, set...))
	return s.Given(), err
}

// Beneath returns a cluster's own settings, with those of another that it can take beside them.
func Beneath(own, others []string) []string {
	for _, a := range others {
		if more, err := Change(own, []string{a}, nil); err == nil {
			own = more
		}
	}
	return own
}

// Over returns the settings in force on a node whose own are s. It passes over what this program does not understand.
// Where the node's own and the cluster's would contradict each other, the cluster's give way.
func (s Settings) Over(cluster []string) Settings {
	if len(cluster) == 0 {
		return s
	}
	own := s.Given()
	for _, a := range cluster {
		name, text, _ := cut(a)
		if _, overridden := Lookup(own, name); !overridden && perNode[name] == "" {
			_ = s.Set(name, text)
		}
	}
	for _, p := range s.pairs() {
		if p.reconcile(slices.Concat(own, cluster)) != nil {
			_ = p.reconcile(own) // which Parse has accepted
		}
	}
	return s
}
