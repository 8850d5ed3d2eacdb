package farewell

// rule names a clause of the protocol. A scenario may plant the mistake of leaving it out.
type rule uint32

func (sc *scenario) has(r rule) bool { return sc.without&r == 0 }

const (
	silentFirst       rule = 1 << iota // a store says nothing more once it may have written a farewell
	counterGoesFirst                   // it blanks its sync counter before it writes one
	namesLastSync                      // a farewell is void beside a log that ends before the sync that it names
	silentUntilTaken                   // a start says nothing in the old incarnation until it has the tokens
	takesMajority                      // of a majority of the keepers that the farewell names
	freshName                          // it asks under a name that is new, and on no disk
	grantNamesStart                    // and heeds only a grant to that name
	doubtDrawsAnew                     // a start that gives up draws a new incarnation
	eraseWhenDrawing                   // and erases the farewell in the same write
	keeperDraws                        // the keeper draws the token, so that no late request can revive one
	tokenMatches                       // it grants only the token that it holds
	oneTaker                           // to one name
	grantAgain                         // as often as that name asks
	grantAfterSync                     // once the taker is on its disk
	keeperIsCurrent                    // it grants nothing while its own start is undecided
	keeperForgets                      // it forgets all tokens when it draws a new incarnation
	stoppingDrawsNone                  // and draws none once it has begun to stop, so that no two stores wait for each other
	halfAtHome                         // half of the keepers suffice on the machine of the stop, until it reboots
	homeIsMarked                       // which the blank counter shows, until the next start resumes there
	markNamesStop                      // and it shows which stop that was

	endOfRules
)

// speaks reports whether a process may vote, acknowledge or confirm a read.
func (sc *scenario) speaks(me *machine) bool {
	return me.phase == running || me.phase == leaving && !sc.has(silentFirst) || me.phase == claiming && !sc.has(silentUntilTaken)
}

// answers reports whether a keeper can take a request.
func (sc *scenario) answers(s *state, k uint8, kind messageKind) bool {
	if k == firstRange {
		return sc.firstRangeHasQuorum(s)
	}
	switch s.machine[k].phase {
	case running:
		return true
	case stopping:
		return kind == drawRequest && !sc.has(stoppingDrawsNone)
	case claiming:
		return kind == takeRequest && !sc.has(keeperIsCurrent)
	}
	return false
}

// firstRangeHasQuorum is R19, with each voter's first incarnation recorded.
func (sc *scenario) firstRangeHasQuorum(s *state) bool {
	var heard, full set
	voters := stores(sc.firstRangeVoters)
	for v := range voters.all {
		if me := &s.machine[v]; me.phase == running {
			if heard |= only(v); me.incarnation == 1 {
				full |= only(v)
			}
		}
	}
	return heard == voters || 2*full.size() > voters.size()
}

func (sc *scenario) request(s *state, n, k uint8) message {
	me, keeper := &s.machine[n], s.machine[k].store
	if me.phase == stopping {
		return message{kind: drawRequest, store: me.store, keeper: keeper, token: me.name}
	}
	return message{takeRequest, me.store, keeper, me.farewell[keeper], me.name}
}

// draw has a keeper replace the token that it holds for a store.
func (s *state) draw(k, store, token uint8) {
	s.machine[k].kept[store] = kept{token: token}
	s.synced(k)
}

// take is the compare-and-swap. It returns the grant, or no message.
func (sc *scenario) take(s *state, k uint8, msg message) message {
	have := &s.machine[k].kept[msg.store]
	switch {
	case have.token == 0 || have.token != msg.token && sc.has(tokenMatches):
		return message{}
	case have.taker == msg.name && sc.has(grantAgain):
	case have.taker != 0 && sc.has(oneTaker):
		return message{}
	default:
		have.taker = msg.name
		s.synced(k)
	}
	msg.kind = grant
	return msg
}

func (sc *scenario) hearGrant(s *state, n uint8, msg message) {
	me := &s.machine[n]
	if me.phase != claiming || me.farewell[msg.keeper] != msg.token || me.name != msg.name && sc.has(grantNamesStart) {
		return
	}
	me.granted |= only(msg.keeper)
	home := sc.has(halfAtHome) && (me.mark == msg.token || me.mark != 0 && !sc.has(markNamesStop) || !sc.has(homeIsMarked))
	if spare := 2*me.granted.size() - me.farewell.keepers().size(); spare > 0 || spare == 0 && home || !sc.has(takesMajority) {
		me.resume()
	}
}

// ask is a request and its reply, with nothing between.
func (sc *scenario) ask(s *state, n, k uint8) {
	if msg := sc.request(s, n, k); msg.kind == drawRequest {
		s.draw(k, msg.store, msg.token)
		s.machine[n].drawn[msg.keeper] = msg.token
	} else if reply := sc.take(s, k, msg); reply.kind == grant {
		sc.hearGrant(s, n, reply)
	}
}

// deliver hands the held message to a machine. The reply is lost, and ask stands for the retry.
func (sc *scenario) deliver(s *state, n uint8) {
	switch msg := s.held; {
	case msg.kind == grant:
		sc.hearGrant(s, n, msg)
	case msg.kind == takeRequest:
		sc.take(s, n, msg)
	case sc.has(keeperDraws):
		s.draw(n, msg.store, unknownToken)
	default:
		s.draw(n, msg.store, msg.token)
	}
}

// leave takes the next step of a stop, once it has asked its keepers. With no token, the counter stays.
func (sc *scenario) leave(me *machine) {
	switch {
	case me.phase == leaving:
		me.counter, me.process = 0, process{phase: down}
	case me.drawn == tokens{}:
		me.process = process{phase: down}
	case me.counter != 0 && sc.has(counterGoesFirst):
		me.counter, me.mark = 0, me.name
	default:
		me.farewell, me.process = me.drawn, process{phase: leaving}
	}
}

func (sc *scenario) start(s *state, n uint8) {
	switch me := &s.machine[n]; {
	case me.counter == me.incarnation && !me.missed.has(n):
		me.resume()
	case me.farewell == tokens{} || me.short && sc.has(namesLastSync):
		sc.drawIncarnation(s, me)
	case sc.has(freshName):
		s.starts++
		me.process = process{phase: claiming, name: s.starts}
	default:
		me.process = process{phase: claiming, name: 1}
	}
}

func (me *machine) resume() {
	me.farewell, me.short, me.counter, me.mark, me.process = tokens{}, false, me.incarnation, 0, process{phase: running}
}

// giveUp may come at any time, so it covers a refusal, a timeout, and keepers that never answer.
func (sc *scenario) giveUp(s *state, me *machine) {
	if sc.has(doubtDrawsAnew) {
		sc.drawIncarnation(s, me)
	} else {
		me.resume()
	}
}

func (sc *scenario) drawIncarnation(s *state, me *machine) {
	farewell := me.farewell
	s.incarnations[me.store]++
	me.incarnation, me.missed = s.incarnations[me.store], 0
	if me.resume(); !sc.has(eraseWhenDrawing) {
		me.farewell = farewell
	}
	if sc.has(keeperForgets) {
		me.kept = [maxStores]kept{}
	}
}

// crash ends a process. Whether the machine reboots too is a step of its own.
func (sc *scenario) crash(me *machine) {
	me.process = process{phase: down}
	for store := range me.kept {
		if !sc.has(grantAfterSync) {
			me.kept[store].taker = 0
		}
	}
}
