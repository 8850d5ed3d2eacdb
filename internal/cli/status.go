package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/audit"
)

type statusJSON struct {
	Cluster         string        `json:"cluster"`
	Version         uint32        `json:"version"`
	Nodes           []nodeJSON    `json:"nodes"`
	Ranges          uint32        `json:"ranges"`
	UnderReplicated uint32        `json:"under_replicated"`
	Unavailable     uint32        `json:"unavailable"`
	Full            uint32        `json:"full"`
	BadlySpread     uint32        `json:"badly_spread"`
	Findings        []findingJSON `json:"findings"`
	// Missing are the stores that hold no replica and are not listed, but have not been declared gone.
	Missing []string `json:"missing,omitempty"`
	systemJSON
	// Closed is set while a restore keeps applications out.
	Closed bool `json:"closed,omitempty"`
}

type findingJSON struct {
	Effect string `json:"effect"`
	Reason string `json:"reason"`
	Count  uint32 `json:"count"`
	// Ranges are the first few.
	Ranges []uint64 `json:"ranges,omitempty"`
}

func (f findingJSON) String() string {
	ids := make([]string, len(f.Ranges))
	for i, id := range f.Ranges {
		ids[i] = fmt.Sprint(id)
	}
	if len(ids) < int(f.Count) {
		ids = append(ids, "...")
	}
	if len(f.Ranges) == 0 {
		return fmt.Sprintf("%s: %s.", strings.ToUpper(f.Effect), f.Reason)
	}
	return fmt.Sprintf("%s: %s (%s): %s.", strings.ToUpper(f.Effect), plural(f.Count, "range"), strings.Join(ids, ", "), f.Reason)
}

type nodeJSON struct {
	ID       uint64  `json:"id"`
	Addr     string  `json:"addr"`
	Live     bool    `json:"live"`
	State    string  `json:"state"`
	Zone     string  `json:"zone"`
	Machine  string  `json:"machine"`
	HTTP     string  `json:"http"`
	Replicas uint32  `json:"replicas"`
	Leaders  uint32  `json:"leaders"`
	Load     float64 `json:"load"`
	// NewestVersion is the newest that it can run at.
	NewestVersion uint32 `json:"newest_version"`
	Build         string `json:"build"`
	// Waiting replicas take no part until the nodes in WaitingFor answer.
	Waiting    uint32   `json:"waiting,omitempty"`
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Doubt is why the node keeps out of service the ranges of which it is the only voter.
	Doubt string `json:"doubt,omitempty"`
	// OldDisk is set if ranges wait, and know that the node runs on an old copy of its disk.
	OldDisk bool `json:"old_disk,omitempty"`
	// Kept names the first few stores that it has set aside, and copies of diverged replicas.
	Kept      []string `json:"kept,omitempty"`
	KeptBytes int64    `json:"kept_bytes,omitempty"`
	// Avoided says why its leaders are moved to other nodes, if it is slow.
	Avoided string `json:"avoided,omitempty"`
	// Overloaded is set if it has lately refused requests as overload.
	Overloaded bool `json:"overloaded,omitempty"`
	// WrittenOff is set if a forced removal of it was left unfinished.
	WrittenOff bool `json:"written_off,omitempty"`
	// OtherCluster says how a --join list has lately led from this cluster to another, or back.
	OtherCluster string `json:"other_cluster,omitempty"`
	// JoinIncomplete is set if it founded the cluster, and its --join does not name the nodes that came later.
	JoinIncomplete bool `json:"join_incomplete,omitempty"`
	// SharesMachineWith is an earlier node that runs on its machine under another --machine.
	SharesMachineWith string `json:"shares_machine_with,omitempty"`
}

func describeNode(n *seampb.NodeStatus) nodeJSON {
	return nodeJSON{ID: n.Store, Addr: n.Addr, Live: n.State == seampb.NodeStatus_LIVE, State: admin.State(n), Zone: n.Zone,
		Machine: n.Machine, HTTP: n.Http, Replicas: n.Replicas, Leaders: n.Leaders, Load: math.Round(n.Load), Waiting: n.Waiting, Doubt: n.Doubt,
		NewestVersion: n.NewestVersion, Build: n.Build, Kept: n.Kept, KeptBytes: n.KeptBytes, Avoided: n.Slowness.Reason(), Overloaded: n.Overloaded, OtherCluster: n.OtherCluster,
		WrittenOff: n.WrittenOff, JoinIncomplete: n.JoinIncomplete}
}

func describeCluster(r *seampb.StatusResponse) statusJSON {
	status := statusJSON{r.Cluster, r.Version, []nodeJSON{}, r.Ranges, r.UnderReplicated, r.Unavailable, r.Full, r.BadlySpread, []findingJSON{}, nil, describeSystem(r), r.Closed}
	for _, n := range r.Departed {
		if n.State != seampb.NodeStatus_GONE {
			status.Missing = append(status.Missing, fmt.Sprint(n.Store))
		}
	}
	slices.Sort(status.Missing)
	for _, f := range r.Findings {
		status.Findings = append(status.Findings, findingJSON{admin.Effect(f), f.Reason, f.Count, f.Ranges})
	}
	firstOn := map[uint64]*seampb.NodeStatus{}
	for _, n := range r.Nodes {
		node := describeNode(n)
		if first := firstOn[n.Kernel]; first != nil && first.Machine != n.Machine && !onLoopback(n.Addr) {
			node.SharesMachineWith = first.Addr
		} else if first == nil && n.Kernel != 0 {
			firstOn[n.Kernel] = n
		}
		node.OldDisk = slices.ContainsFunc(r.Nodes, func(waiter *seampb.NodeStatus) bool { return slices.Contains(waiter.OldDisks, n.Store) })
		for _, store := range n.WaitingFor {
			node.WaitingFor = append(node.WaitingFor, admin.Name(r, store))
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

// onLoopback is true of a trial's nodes, which play several machines on purpose.
func onLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func newStatus() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the nodes, and the health of the ranges",
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		r, err := s.admin.Status(ctx)
		if err != nil {
			return err
		}
		if s.json {
			return printJSON(s.out, describeCluster(r))
		}
		return describeCluster(r).write(s.out)
	})
}

func nodeTable(w io.Writer, nodes []nodeJSON) table {
	t := newTable(w, "ID", "ADDRESS", "STATE", "ZONE", "MACHINE", "REPLICAS", "LEADERS", "LOAD")
	for _, n := range nodes {
		t.row(n.ID, n.Addr, n.State, n.Zone, n.Machine, n.Replicas, n.Leaders, n.Load)
	}
	return t
}

func (c statusJSON) write(w io.Writer) error {
	const shown = 12
	t, live := nodeTable(w, c.Nodes), 0
	for _, n := range c.Nodes {
		if n.Live {
			live++
		}
	}
	fmt.Fprintf(t, "\n%d of %s live. %s: %d under-replicated, %d unavailable.\n",
		live, plural(len(c.Nodes), "node"), plural(c.Ranges, "range"), c.UnderReplicated, c.Unavailable)
	for _, f := range c.Findings[:min(shown, len(c.Findings))] {
		fmt.Fprintln(t, f)
	}
	if len(c.Findings) > shown {
		fmt.Fprintf(t, "There are %d more findings, which --json lists.\n", len(c.Findings)-shown)
	}
	if c.Closed {
		fmt.Fprintln(t, `CLOSED: the cluster refuses applications until "seam restore" has finished, and as a standby or after a salvage until "seam open".`)
	}
	c.writeUpgrade(t)
	c.writeSystem(t)
	if i := slices.IndexFunc(c.Nodes, func(n nodeJSON) bool { return n.OtherCluster != "" }); i >= 0 {
		fmt.Fprintf(t, "TWO CLUSTERS: %s. If \"seam init\" was run on wiped nodes, each may have writes that the other lacks.\n"+
			"Empty no data folder before you have read \"Two clusters meet\" in docs/runbooks.md.\n", c.Nodes[i].OtherCluster)
	}
	waiting := false
	for _, store := range c.Missing {
		fmt.Fprintf(t, "Store %s was wiped or never arrived, or it runs and keeps these nodes out. It holds no replica that they know of.\n"+
			"Before you remove it, stop any node that logs \"keeping out a node\". If these nodes are to go on, empty its folder too.\n", store)
	}
	for _, n := range c.Nodes {
		if n.Avoided != "" {
			fmt.Fprintf(t, "%s is avoided: %s.\n", n.Addr, n.Avoided)
		}
		if n.Overloaded {
			fmt.Fprintf(t, "%s is refusing requests as overload.\n", n.Addr)
		}
		if len(n.Kept) > 0 {
			fmt.Fprintf(t, "%s keeps %s of data that was set aside, or copied from diverged replicas, in %s.\n", n.Addr, humanize.IBytes(uint64(n.KeptBytes)), strings.Join(n.Kept, ", "))
		}
		if n.Doubt != "" {
			fmt.Fprintf(t, "%s is the only voter of some ranges, and keeps them out of service: %s. They may since have moved to nodes that it does not know.\n"+
				"Start those nodes. If there are none, take them out of its --join list. A copied folder needs \"seam salvage\".\n", n.Addr, n.Doubt)
		}
		if n.SharesMachineWith != "" {
			fmt.Fprintf(t, "%s shares a machine with %s, so one failure can take two replicas of a range. Give them the same --machine.\n", n.Addr, n.SharesMachineWith)
		}
		if n.JoinIncomplete {
			fmt.Fprintf(t, "%s founded the cluster, and an old image of its disk could serve alone. Name the later nodes in its --join, and restart it.\n", n.Addr)
		}
		if n.WrittenOff {
			fmt.Fprintf(t, "A forced removal of %s has not finished. Repeat it, or call it off with \"seam node remove --cancel %d\".\n", n.Addr, n.ID)
		}
		if n.OldDisk {
			fmt.Fprintf(t, "%s runs on an old copy of its disk, and the other voters of some ranges cannot make up for that. Start every voter on its newest disk,\n"+
				"or move what survives to a new cluster with \"seam salvage\".\n", n.Addr)
		}
		if n.Live && len(n.WaitingFor) > 0 {
			fmt.Fprintf(t, "%s has %s in ranges that cannot yet record a node's restart, and keeps them out of service until it hears from %s.\n",
				n.Addr, plural(n.Waiting, "replica"), strings.Join(n.WaitingFor, ", "))
			waiting = true
		}
	}
	if waiting {
		fmt.Fprintln(t, `Bring each node that is awaited back with its disk. If that is lost, move the data to a new cluster with "seam salvage".`)
	} else if len(c.Missing) > 0 {
		fmt.Fprintln(t, `If a node will never return, say so with "seam node remove --force NODE".`)
	}
	return t.Flush()
}

func newCheck() *cobra.Command {
	var (
		options audit.Options
		strict  bool
	)
	cmd := clientCommand(&cobra.Command{
		Use:   "check",
		Short: "Verify that ranges tile the keyspace, replicas agree, and no data lacks an owner",
		Long: `Verify that ranges tile the keyspace, that each range's replicas hold the same
keys and values at one timestamp, and that no data or staged file lacks an owner.

It reads every replica in full, and is safe under load and while ranges split and
merge. A range that cannot be read is a failure. Nodes that are down are named and
left out; if ranges still count on them, the check is only partial ("complete" is
false in JSON), which is a failure unless you give --strict=false.`,
	}, 0, func(ctx context.Context, s *session, _ []string) error {
		bar := s.progress("Comparing ranges")
		options.Progress = bar.update
		report, err := audit.Run(ctx, s.admin, options)
		bar.clear()
		if err != nil {
			return err
		}
		switch err := s.print(report, "%s", describeAudit(report)); {
		case err != nil:
			return err
		case !report.OK:
			return fmt.Errorf("the check found %s: %s", plural(len(report.Problems), "problem"), report.Problems[0])
		case strict && !report.Complete:
			return fmt.Errorf("the check could not see %s; --strict=false accepts that", plural(report.Skipped, "replica"))
		}
		return nil
	})
	cmd.Flags().BoolVar(&strict, "strict", true, "fail unless every replica could be compared")
	cmd.Flags().DurationVar(&options.StallTimeout, "patience", 15*time.Second, "how long to wait for a range that is changing or a replica that is catching up")
	return cmd
}

func describeAudit(r *audit.Report) string {
	const shown = 20
	lines := []string{fmt.Sprintf("Checked %s, %s and %s.", plural(r.Ranges, "range"), plural(r.Replicas, "replica"), plural(r.Keys, "key"))}
	switch silent := strings.Join(r.Unreachable, ", "); {
	case r.Skipped > 0:
		lines = append(lines, fmt.Sprintf("NOT CHECKED: %s and all else on %s, which did not answer.", plural(r.Skipped, "replica"), cmp.Or(silent, "nodes")))
	case silent != "":
		lines = append(lines, fmt.Sprintf("There was no answer from %s, where no range that was checked has a voter.", silent))
	}
	switch {
	case r.OK && r.Complete:
		lines = append(lines, "OK: the ranges tile the keyspace, their replicas agree, and all data has an owner.")
	case r.OK:
		lines = append(lines, "PARTIAL: the ranges tile the keyspace, and nothing is wrong on the nodes that answered.")
	}
	for _, p := range r.Problems[:min(shown, len(r.Problems))] {
		lines = append(lines, "PROBLEM: "+p)
	}
	if len(r.Problems) > shown {
		lines = append(lines, fmt.Sprintf("There are %d more, which --json lists.", len(r.Problems)-shown))
	}
	return strings.Join(lines, "\n")
}
