package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// startApart has the keys from h on A, B and C, and those before it on A, C and D. To lose A and B costs only the first their majority.
func startApart(t *testing.T) *Script { return setApart(t, start(t, Config())) }

func setApart(t *testing.T, s *Script) *Script {
	do(t, s, "transfer a A", "join", "split h", "put a 10", "put h 10", "settle", "drop stay >D (r2|snapshot.*r2)")
	do(t, s, "leave B", "until-no ^B r1", "stay B", "transfer a A", "transfer h A")
	return s
}

const (
	deafenSurvivor = "drop deaf ^[AB]>C r2"
	acrossBoth     = "txn id a put a 11 put k 11"
)

func expectUnconfirmed(t *testing.T, s *Script) {
	if got := do(t, s, "stored C k", acrossBoth); !strings.HasPrefix(got, "C stores k=\n") || strings.Contains(got, "committed") {
		t.Errorf("the write must be lost, and the repeat not confirmed:\n%s", got)
	}
}

// X's hold is in the survivor's log, and its home commits it during the outage. That says nothing
// of a transaction that began long after the survivor had fallen behind.
func TestLateCommitConfirmsNoOtherTransactionThatARecoveryDivided(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, "delay commit X commit", "delay inquire inquire", "begin X txn put b 1 put i 1", "until-held commit", "run 100ms")
	do(t, s, deafenSurvivor, "run 3s", acrossBoth, "run 100ms", "crash A,B kill", "release stay deaf commit", "run 7s")
	do(t, s, "recover A,B C", "release inquire", "wait X")
	expectUnconfirmed(t, s)
}

// The second recovery loses nothing, and must keep the gap that the first has left.
func TestDividedTransactionIsNotConfirmedAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, deafenSurvivor, "run 1s", acrossBoth, "run 200ms", "crash A,B kill", "release stay deaf", "recover A,B C")
	do(t, s, "join", "settle", "run 10s", "crash D,E kill", "recover D,E C")
	expectUnconfirmed(t, s)
}

// All its keys are in a range that kept its majority, which later takes in the rebuilt one and its gap.
func TestTransactionThatNoRecoveryTouchedIsConfirmedAfterAMerge(t *testing.T) {
	t.Parallel()
	const untouched = "txn id a put a 11 put b 11"
	s := startApart(t)
	do(t, s, "crash A,B kill", "release stay", "run 5s", untouched, "recover A,B C", "join", "settle", "merge h")
	if got := do(t, s, untouched); got != "committed, replayed\n" {
		t.Errorf("the repeat is answered %s", got)
	}
}

// loseVote begins X, whose Commit is kept back, and loses the only stores that have its vote.
func loseVote(t *testing.T, txn string) *Script {
	s := startApart(t)
	do(t, s, deafenSurvivor, "delay commit X commit", "delay inquire inquire", "begin X "+txn, "until-held commit")
	do(t, s, "crash A,B kill", "release stay deaf")
	return s
}

// Its home commits it during the outage, long after any time that the survivor knows of.
func TestTransactionWhoseVoteARecoveryLostIsNotConfirmed(t *testing.T) {
	t.Parallel()
	s := loseVote(t, acrossBoth)
	do(t, s, "delay resolve resolve", "release commit", "until-held resolve", "recover A,B C", "run 1s", "release resolve")
	if got := do(t, s, "wait X"); strings.Contains(got, "committed") {
		t.Errorf("its caller is told: %s", got)
	}
	expectUnconfirmed(t, s)
}

// Its Commit comes after the recovery, to a home that lost nothing.
func TestHomeThatLivedCommitsNoVoteFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	s := loseVote(t, acrossBoth)
	do(t, s, "recover A,B C", "run 1s", "release commit")
	if got := do(t, s, "wait X", "get a", "get k"); got != "committed\na=11\nk=11\n" {
		t.Errorf("it must be whole:\n%s", got)
	}
}

// Each checks the key that the other writes, so only one may succeed. X waits for no Resolve, as it only read h.
func TestCheckWhoseHoldARecoveryLostIsMadeAgain(t *testing.T) {
	t.Parallel()
	s := loseVote(t, "txn if h 10 put a 11")
	do(t, s, "recover A,B C", "run 1s")
	if got := do(t, s, "txn if a 10 put h 11", "release commit", "wait X"); got != "committed\ncommitted, otherwise\n" {
		t.Errorf("the two are answered:\n%s", got)
	}
}

// X has its decision from the lost stores, and after the recovery its one hold is still there.
func TestTransactionWhoseDecisionARecoveryLostIsNotConfirmed(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, deafenSurvivor, "delay resolve resolve", "delay inquire inquire", "begin X txn put k 11 put a 11", "until-held resolve")
	do(t, s, "crash A,B kill", "release stay deaf", "recover A,B C", "run 1s", "release resolve")
	if got := do(t, s, "stored C k", "wait X"); !strings.HasPrefix(got, "C stores k=\n") || strings.Contains(got, "committed") {
		t.Errorf("the write must be lost, and its caller not told that it is done:\n%s", got)
	}
}

// X's vote on k is lost, and it still waits for another, which the rebuilt range gives. So it can begin again, and be whole.
func TestTransactionThatWaitedForARecoveryDropsItsOldVotes(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, "split m", "settle", "drop deaf ^[AB]>C r[2-9]", "delay prepare X prepare n", "delay inquire inquire")
	do(t, s, "begin X "+acrossBoth+" put n 11", "run 100ms", "crash A,B kill", "release stay deaf", "recover A,B C", "run 1s", "release prepare")
	if got := do(t, s, "wait X", "get k", "get n"); got != "committed\nk=11\nn=11\n" {
		t.Errorf("it must be whole:\n%s", got)
	}
}

// The survivor has X's hold and a later write, but not the Resolve. The home has closed the decision, so the hold is dropped.
func TestTransactionUnderWayAsTheSurvivorFellBehindIsNotConfirmed(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, "delay resolve resolve|inquire", "begin X "+acrossBoth, "until-held resolve", "put i 1", "run 200ms")
	do(t, s, deafenSurvivor, "release resolve", "wait X", "run 5s", "crash A,B kill", "release stay deaf", "recover A,B C", "run 1s")
	expectUnconfirmed(t, s)
}

// The same, but all that X holds there is its request ID. A repeat will not be answered, so the time that is shown must be before X.
func TestRecoveryShowsATimeBeforeARequestIDThatItLoses(t *testing.T) {
	t.Parallel()
	s := startApart(t)
	do(t, s, "delay resolve resolve|inquire", "begin X txn id k add a 1", "until-held resolve", "put i 1", "run 200ms")
	do(t, s, deafenSurvivor, "release resolve", "wait X", "run 5s", "crash A,B kill", "release stay deaf")
	if got := do(t, s, "recover A,B C"); !strings.Contains(got, "up to a vote") {
		t.Errorf("it shows:\n%s", got)
	}
}

// The ID has no date, and its record is lost. The payment in the range that lived is all that is left of the first call.
func TestRepeatWhoseRequestIDARecoveryLostPaysNothingTwice(t *testing.T) {
	t.Parallel()
	for _, txn := range []string{"txn id k add a 1", "txn id k add k 1 add a 1", "txn id k add a 1 add h -1"} {
		s := startApart(t)
		do(t, s, deafenSurvivor, "run 1s", txn, "run 200ms", "crash A,B kill", "release stay deaf", "recover A,B C")
		do(t, s, "join", "settle", "split b", "crash C,D kill", "start C,D", "settle")
		if got := do(t, s, txn, "get a"); !strings.Contains(got, "a recovery") || !strings.HasSuffix(got, "a=11\n") {
			t.Errorf("the repeat of %q must blame the recovery, and change nothing:\n%s", txn, got)
		}
		if got := do(t, s, "txn id l add a 1 add h -1", "get a"); got != "committed\na=12\n" {
			t.Errorf("a new ID must be served:\n%s", got)
		}
	}
}

// X has its decision from the lost stores, and its add is still reserved when the repeat comes to share the key.
func TestRepeatWaitsForAnAddThatARecoveryLeftUnresolved(t *testing.T) {
	t.Parallel()
	const txn = "txn id k add k 1 add a 1"
	s := startApart(t)
	do(t, s, deafenSurvivor, "delay resolve resolve", "delay inquire inquire", "begin X "+txn, "until-held resolve")
	do(t, s, "crash A,B kill", "release stay deaf", "recover A,B C", "run 1s", "begin Y "+txn, "run 1s", "release resolve", "run 1s")
	if got := do(t, s, "release inquire", "wait X", "wait Y", "get a"); !strings.HasSuffix(got, "a=11\n") {
		t.Errorf("it must pay once:\n%s", got)
	}
}

// The range that lived has too many traces to tell a new ID from a lost one. It has no record that could expire, and must still forget them in time.
func TestBlurredTraceOutlastsRestartsAndExpiresWithItsRequestIDs(t *testing.T) {
	t.Parallel()
	const archive = "txn id z delete-span b d"
	cfg := Config()
	cfg.Settings.RequestKeep = time.Minute
	s := setApart(t, start(t, cfg))
	do(t, s, deafenSurvivor, "run 1s")
	for i := range 70 {
		do(t, s, fmt.Sprintf("txn id %c%d delete-span b d", 'k'+i/10, i%10))
	}
	do(t, s, "put c 1", "crash A,B kill", "release stay deaf", "recover A,B C", "split c", "crash C,D kill", "start C,D")
	if got := do(t, s, archive, "get c"); !strings.Contains(got, "a recovery") || !strings.HasSuffix(got, "c=1\n") {
		t.Errorf("it must blame the recovery, and change nothing:\n%s", got)
	}
	if got := do(t, s, "run 2m", archive); got != "committed\n" {
		t.Errorf("once the IDs have expired, it is answered %s", got)
	}
}
