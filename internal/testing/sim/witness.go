package sim

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/witness"
)

// witnesses picks whom to ask about a read. No choice may make an answer wrong, so half of
// the time it is every node, member or not: if any word would bear out a stale answer, it is heard.
func (call *Call) witnesses() []*Node {
	if c := call.c; c.chance(0.5) {
		return []*Node{pick(c, c.Nodes...)}
	}
	return slices.Clone(call.c.Nodes)
}

// inquire asks some nodes to witness one attempt, and returns what takes the leader's response.
func (call *Call) inquire(leader *Node, rangeID uint64, witnesses []*Node, travel func(func()), end func(*seampb.Response)) func(*seampb.Response) {
	c := call.c
	question := &seampb.Question{Range: rangeID}
	var tally witness.Tally
	var answer *seampb.Response
	decide := func() {
		verdict, response := tally.Verdict(), answer
		if response == nil || verdict == witness.Wait {
			return
		}
		if answer = nil; verdict == witness.Short {
			response = &seampb.Response{Error: &seampb.Error{Message: "no witness bore out the claim"}}
			call.Request.Read.Witnessed = false
		} else {
			c.counts.note("witnessed reads")
			call.mustBeRight(response, leader.Name)
		}
		end(response)
	}
	for _, n := range witnesses {
		tally.Asked()
		travel(func() {
			n.witness(question, func(word *seampb.Word) { travel(func() { tally.Heard(word); decide() }) })
		})
	}
	return func(response *seampb.Response) {
		if response.Claim == nil {
			end(response)
			return
		}
		tally.Claimed(response.Claim)
		answer = response
		decide()
	}
}

// witness replies with nil if the node is down.
func (n *Node) witness(question *seampb.Question, reply func(*seampb.Word)) {
	p := n.process
	if p == nil {
		reply(nil)
		return
	}
	p.offer(otherWork, func() {
		word := new(seampb.Word)
		p.store.Witness(question, word)
		if n.c.logsMessages() {
			n.c.logMessage(n.c.Named(n.Name + " witnessed" + fields(word)))
		}
		reply(word)
	})
}
