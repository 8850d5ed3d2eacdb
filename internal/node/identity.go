package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/membership"
)

// errUnused is for a store that has never been in a cluster, and may be a copy. A machine
// image that was made after a first start would give every node one store's ID.
var errUnused = errors.New("the store has never been in a cluster, and may be a copy")

// discardUnused makes way for a new store. It renames first, since half of one would count as damaged.
func (n *Node) discardUnused() error {
	disk, path, trash := n.cfg.FS, n.path(storeFolder), n.path(storeFolder+".unused")
	if err := disk.RemoveAll(trash); err != nil {
		return err
	}
	if err := disk.Rename(path, trash); err != nil {
		return err
	}
	if err := diskfile.SyncDir(n.cfg.FS, n.cfg.Dir); err != nil {
		return err
	}
	return disk.RemoveAll(trash)
}

// company returns the --join addresses that may name another node.
func (n *Node) company() []string {
	return slices.DeleteFunc(slices.Clone(n.cfg.Join), func(addr string) bool {
		return addr == n.addr || leadsOnlyTo(addr, n.port.Addr().(*net.TCPAddr))
	})
}

// doubtful is asked by a sole voter, or by a range's first two, if no disk is proved current.
func (in *instance) doubtful(sole bool) bool {
	l := in.links.Load()
	return l == nil || l.members.Doubtful(sole)
}

// disks is the membership's quorum.Disks. Until that has started no peer is heard, and nothing is known.
type disks struct{ in *instance }

func (d disks) Descent(store, incarnation, recorded uint64) quorum.Descent {
	if l := d.in.links.Load(); l != nil {
		return l.members.Descent(store, incarnation, recorded)
	}
	return quorum.Unproven
}

func (d disks) Reached(store, incarnation uint64) uint64 {
	if l := d.in.links.Load(); l != nil {
		return l.members.Reached(store, incarnation)
	}
	return 0
}

func (d disks) Witness(store, incarnation, syncs uint64) {
	if l := d.in.links.Load(); l != nil {
		l.members.Witness(store, incarnation, syncs)
	}
}

func (d disks) Trust(store, incarnation, recorded uint64, how quorum.Reliance) bool {
	l := d.in.links.Load()
	return l != nil && l.members.Trust(store, incarnation, recorded, how)
}

// explainDoubt turns a store's wait for itself, or for old disks, into words, for the log and for gossip.
func (in *instance) explainDoubt(usage *membership.Usage, unrecorded int) {
	l := in.links.Load()
	if l == nil {
		return
	}
	if unrecorded == 0 {
		l.members.Recorded()
	}
	if i := slices.Index(usage.WaitingFor, in.id); i >= 0 {
		usage.WaitingFor, usage.Doubt = slices.Delete(usage.WaitingFor, i, i+1), l.members.Doubt()
	}
	if usage.Doubt != in.doubt && usage.Doubt != "" {
		in.n.cfg.Logger.Warn(`some ranges have never had a third voter, and wait in case they have since moved to nodes that it does not know. `+
			`Start those nodes. If there are none, take them out of --join; a copied folder needs "seam salvage"`, "why", usage.Doubt)
	}
	if len(usage.OldDisks) > 0 && !slices.Equal(usage.OldDisks, in.oldDisks) {
		in.n.cfg.Logger.Warn(`ranges wait, and some of their voters run on old copies of their disks. Start every voter on its newest disk, `+
			`or move what survives to a new cluster with "seam salvage"`, "stores", usage.OldDisks)
	}
	in.doubt, in.oldDisks = usage.Doubt, usage.OldDisks
}

// leadsOnlyTo reports whether addr is another name for a listener. In doubt it is not.
func leadsOnlyTo(addr string, listener *net.TCPAddr) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	host, service, _ := net.SplitHostPort(addr)
	if port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service); err != nil || port != listener.Port {
		return false
	}
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	own, _ := net.InterfaceAddrs()
	return err == nil && !slices.ContainsFunc(ips, func(ip net.IP) bool {
		if listener.IP.IsUnspecified() {
			return !slices.ContainsFunc(own, func(a net.Addr) bool { network, ok := a.(*net.IPNet); return ok && network.IP.Equal(ip) })
		}
		return !ip.Equal(listener.IP) && !(ip.Equal(net.IPv6loopback) && listener.IP.IsLoopback()) // "localhost" is both
	})
}
