package farewell

import "slices"

// move is a step of machine $n, perhaps with $k, as a schedule prints it.
type move struct {
	text string
	n, k uint8
}

// offer is given each possible step, and what it does to a copy of the state.
type offer func(when bool, mv move, do func(*state))

func (sc *scenario) moves(s *state, try offer) {
	for n := range uint8(len(s.machine)) {
		if s.machine[n].phase == absent {
			continue
		}
		if n != firstRange {
			sc.ownMoves(s, n, try)
		}
		sc.faults(s, n, try)
		me, msg := &s.machine[n], s.held
		reaches := msg.kind == grant && me.store == msg.store || msg.kind != 0 && msg.kind != grant && me.store == msg.keeper && sc.answers(s, n, msg.kind)
		try(reaches, move{"the held message reaches $n", n, 0}, func(s *state) { sc.deliver(s, n) })
	}
}

// mayAsk returns the machines that could answer a stop or a start with something that it lacks.
func (sc *scenario) mayAsk(s *state, n uint8) (who set) {
	me := &s.machine[n]
	wanted, kind := me.farewell.keepers()&^me.granted, takeRequest
	if me.phase == stopping {
		wanted, kind = stores(sc.keepers)&^only(me.store)&^me.drawn.keepers(), drawRequest
	} else if me.phase != claiming {
		return 0
	}
	for k := range uint8(len(s.machine)) {
		if s.machine[k].phase != absent && wanted.has(s.machine[k].store) && sc.answers(s, k, kind) {
			who |= only(k)
		}
	}
	return who
}

func (sc *scenario) ownMoves(s *state, n uint8, try offer) {
	me, askable := &s.machine[n], sc.mayAsk(s, n)
	try(sc.speaks(me), move{"$n votes", n, 0}, func(s *state) { s.synced(n) })
	waits := sc.inTurn && slices.ContainsFunc(s.machine[:], func(k machine) bool { return k.phase > running })
	try(me.phase == running && !waits && stores(sc.stoppers).has(me.store) && s.spent.stops < sc.stops, move{"$n falls silent", n, 0}, func(s *state) {
		s.spent.stops++
		s.machine[n].process = process{phase: stopping, name: s.spent.stops}
	})
	try(me.phase == leaving || me.phase == stopping && (askable == 0 || !sc.live), move{"$n goes on stopping", n, 0}, func(s *state) { sc.leave(&s.machine[n]) })
	try(me.phase == down, move{"$n starts", n, 0}, func(s *state) { sc.start(s, n) })
	try(me.phase == claiming && !sc.live, move{"$n gives up", n, 0}, func(s *state) { sc.giveUp(s, &s.machine[n]) })
	for k := range askable.all {
		msg := sc.request(s, n, k)
		try(true, move{"$n asks $k", n, k}, func(s *state) { sc.ask(s, n, k) })
		try(msg.kind == takeRequest, move{"$n asks $k (the reply is lost)", n, k}, func(s *state) { sc.take(s, k, msg) })
		if s.spent.holds < sc.holds {
			try(true, move{"$n asks $k (and a copy is held)", n, k}, func(s *state) { s.spent.holds++; s.held = msg; sc.ask(s, n, k) })
			try(true, move{"$n asks $k (held)", n, k}, func(s *state) { s.spent.holds++; s.held = msg })
			try(msg.kind == takeRequest, move{"$n asks $k (the reply is held)", n, k}, func(s *state) { s.spent.holds++; s.held = sc.take(s, k, msg) })
		}
	}
}

func (sc *scenario) faults(s *state, n uint8, try offer) {
	me := &s.machine[n]
	store, image := me.store, &s.image[me.store]
	try(me.phase == down && !sc.noReboots, move{"$n reboots", n, 0}, func(s *state) { s.machine[n].counter, s.machine[n].mark = 0, 0 })
	try(me.phase != down && stores(sc.crashers).has(store) && s.spent.crashes < sc.crashes, move{"$n crashes", n, 0}, func(s *state) {
		s.spent.crashes++
		sc.crash(&s.machine[n])
	})
	try(stores(sc.mortals).has(store) && s.spent.deaths < sc.deaths, move{"$n dies", n, 0}, func(s *state) {
		s.spent.deaths++
		s.machine[n] = machine{}
	})
	if !stores(sc.victims).has(store) || s.spent.restores == sc.restores {
		return
	}
	try(s.spent.images < sc.images, move{"$n is imaged", n, 0}, func(s *state) {
		s.spent.images++
		s.image[store] = me.disk
	})
	if image.incarnation == 0 {
		return
	}
	try(sc.tornImages && me.farewell != tokens{} && image.incarnation == me.incarnation, move{"$n's farewell is copied into the older image", n, 0}, func(s *state) {
		s.image[store].farewell, s.image[store].short = me.farewell, image.missed != 0
	})
	try(true, move{"$n is restored", n, 0}, func(s *state) {
		if s.machine[n].disk = s.useImage(store, sc.restores); n != firstRange {
			s.machine[n].process = process{phase: down}
		}
	})
	try(s.machine[spare].phase == absent && n != firstRange, move{"$n's image is put on another machine", n, 0}, func(s *state) {
		s.machine[spare] = machine{disk: s.useImage(store, sc.restores), store: store, process: process{phase: down}}
	})
}

// useImage drops the images after the last use, as they would only tell states apart.
func (s *state) useImage(store, limit uint8) disk {
	image := s.image[store]
	if s.spent.restores++; s.spent.restores == limit {
		s.image = [maxStores]disk{}
	}
	return image
}
