package scenario

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/testing/sim"
)

func (a *args) crash() sim.Crash {
	kinds, word := []sim.Crash{sim.Kill, sim.LoseWrites, sim.PowerLoss}, a.word()
	i := slices.IndexFunc(kinds, func(k sim.Crash) bool { return k.String() == word })
	require(i >= 0, "%q is not one of %v", word, kinds)
	return kinds[i]
}

func (a *args) runningNode() *sim.Node {
	n := a.node()
	require(n.Store() != nil, "%s is down", n.Name)
	return n
}

func (a *args) stoppedNode() *sim.Node {
	n := a.node()
	require(n.Store() == nil, "%s is running", n.Name)
	return n
}

func (s *Script) nodeCommand(verb string, a *args) bool {
	switch verb {
	case "crash":
		nodes, kind := a.nodes(), a.crash()
		for _, n := range nodes {
			n.Crash(kind)
		}
	case "stop":
		for _, n := range a.nodes() {
			n.Stop()
		}
	case "reboot":
		a.stoppedNode().Reboot()
	case "incarnation":
		switch n := a.node(); {
		case n.Claiming():
			s.printf("%s waits for its keepers", n.Name)
		case n.Store() == nil:
			s.printf("%s is down", n.Name)
		default:
			s.printf("%s is in incarnation %d", n.Name, len(n.Store().Past())+1)
		}
	case "crash-at":
		a.node().CrashAt(a.number(), a.crash(), true)
	case "start":
		for _, n := range a.nodes() {
			n.Start()
		}
	case "join":
		s.printf("%s joined", s.Add().Name)
	case "backup":
		n := a.node()
		s.backups[n] = n.Backup()
	case "restore":
		n := a.stoppedNode()
		require(s.backups[n] != nil, "%s has no backup", n.Name)
		n.Restore(s.backups[n])
	case "wipe":
		a.stoppedNode().Wipe()
	case "retire":
		a.node().Retire()
	case "leave":
		a.node().Leaving = true
	case "stay":
		a.node().Leaving = false
	case "drain":
		a.node().Draining = true
	case "space":
		n, spaces := a.node(), map[string]storeenv.Space{"ample": storeenv.Ample, "full": storeenv.Full, "exhausted": storeenv.Exhausted, "spent": storeenv.Spent}
		n.SetSpace(named(a, spaces))
	case "corrupt":
		err := a.node().Corrupt(a.key())
		require(err == nil, "%w", err)
	case "skew":
		n := a.node()
		n.Skew = a.duration()
	default:
		return false
	}
	return true
}
