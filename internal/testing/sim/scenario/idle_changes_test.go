package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
)

// These follow a promise of a floor (R70) through changes of the range.

// askOfNoSession has a leader log what a late recovery would. Its entry has writes, and closes no timestamp.
func askOfNoSession(s *Script, leader *sim.Node, home string) {
	step := &seampb.SessionStep{Kind: seampb.SessionStep_END, Session: &seampb.Session{Home: []byte(home), Opened: 1}}
	leader.Ask(&seampb.Request{Write: &seampb.Write{Key: []byte(home), Step: step}})
	s.RunFor(5 * time.Millisecond)
}

func TestFreezeLogsTheFloorBehindAStepThatClosesNothing(t *testing.T) {
	s := idleCluster(t, "split m", "transfer p B", "settle", "run 1s")
	c := beginClosing(t, s)
	c.Inquiry = s.Inquire(keys.Span{Start: []byte("m")}, c.Since, c.Through)
	c.expect("BC", "[m,)")
	do(t, s, "hold slow ^.>B r2 MsgAppResp")
	askOfNoSession(s, s.Nodes[1], "p")
	c.survives("until-held slow", "begin M merge m", "run 100ms", "release slow", "wait M", "put p 2")
}

func TestRecordLogsTheFloorBehindAStepThatClosesNothing(t *testing.T) {
	s := idleCluster(t, "backup B")
	c := beginClosing(t, s).expect("AB", all)
	do(t, s, "crash B kill", "hold slow ^C>A r1 MsgAppResp")
	askOfNoSession(s, s.Nodes[0], "a")
	do(t, s, "until-held slow", "restore B", "start B", "run 150ms", "release slow", "run 50ms")
	c.survives(electC...)
}

// D takes B's place, and then elects C. Neither has been asked for a promise.
func TestFloorBindsAVoterThatJoinsLater(t *testing.T) {
	s := idleCluster(t, "join", "settle", "transfer a A", "hold refill >D snapshot", "leave B", "until-held refill", "run 1s")
	c := beginClosing(t, s).expect("AB", all)
	do(t, s, "release refill", "until-no ^B r1")
	c.survives(electC...)
}

func TestFloorAmongFiveVoters(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Nodes, config.Policies, config.Settings.Replicas, config.Settings.FirstReplicas = 5, true, 5, 5
	s := start(t, config)
	do(t, s, "settle", "transfer a A", "put a 1", "backup B", "run 1s")
	c := beginClosing(t, s).expect("AB", none).expect("C", all)
	do(t, s, "crash B kill", "restore B", "start B", "run 150ms")
	c.survives("drop silent ^[AC]>D r1 MsgVoteResp", "transfer a D", "put a 2")
}
