package sim

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

const tickets = "tickets issued"

// Ticket is a step called "X ticket Y". In a storm it now and then goes to a sequencer that nobody else is using.
func (w world) Ticket(asked *seampb.Ticket, moveOn bool, then func(*seampb.Ticket)) {
	c, to := w.c, w.chooseSequencer(moveOn)
	text := w.name + " ticket " + to.name
	answer := func(t *seampb.Ticket) {
		c.travel(func() {
			c.keepStep(KeepAnswer, text, func() { w.run(func() { then(t); w.advanceBy(c.now) }) })
		})
	}
	arrive := func() {
		if !to.alive() { // the connection is refused
			answer(nil)
		}
		to.awake(func() {
			c.counts.note(tickets)
			answer(to.sequencer.Issue(asked, c.TrueTime(), c.rnd.Uint64).Step.GetTicket())
		})
	}
	w.run(func() { c.keepStep(KeepStep, text, func() { c.travel(arrive) }) })
}

func (co *Coordinator) chooseSequencer(moveOn bool) *Coordinator {
	c, among := co.c, []*Coordinator{}
	if co.Sequencer != nil && !moveOn {
		return co.Sequencer
	}
	for _, n := range c.running() {
		among = append(among, n.Coordinator())
	}
	if among = append(among, co); c.config.Spread && c.chance(0.02) {
		return pick(c, among...)
	} else if moveOn && len(among) > 1 {
		among = slices.DeleteFunc(among, func(o *Coordinator) bool { return o == co.ticketed && o != co })
	}
	co.ticketed = among[0]
	return among[0]
}
