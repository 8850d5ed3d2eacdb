package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// paidOnce waits for whatever a payment has left under way, and reports whether it has applied. It must have to both keys, or to neither.
func paidOnce(t *testing.T, c *Cluster) bool {
	t.Helper()
	c.RunFor(10 * time.Second)
	value := func(key string) string {
		return string(c.require(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}).Item.GetValue())
	}
	a, m := value("a"), value("m")
	if a != m || a != "" && a != "1" {
		t.Errorf("the keys have %q and %q", a, m)
	}
	return a != ""
}

// expectTrueAnswer holds a payment's answer against its keys, and then repeats it with time to spare.
func expectTrueAnswer(t *testing.T, c *Cluster, payment *seampb.Txn, got *seampb.Response) (outcome string) {
	t.Helper()
	switch paid := paidOnce(t, c); {
	case got.Error.GetCode() == seampb.Error_UNKNOWN_OUTCOME && paid:
		outcome = "unknown, and paid"
	case got.Error.GetCode() == seampb.Error_UNKNOWN_OUTCOME:
		outcome = "unknown, and not paid"
	case paid != (got.Error == nil):
		t.Errorf("it got %v, and is paid: %v", got, paid)
	case paid:
		outcome = "paid"
	default:
		outcome = "failed"
	}
	if again := c.NewCoordinator("Y").Transact(payment, time.Minute, nil).Wait(); again.Error != nil || !paidOnce(t, c) {
		t.Errorf("its repeat got %v", again)
	}
	if c.Close(); c.Err() != nil {
		t.Error(c.Err())
	}
	return outcome
}

func namedPayment() *seampb.Txn {
	payment := adding("a", "m")
	payment.RequestId = []byte("id")
	return payment
}

// One step is kept on its way until the deadline has passed, and then arrives.
func TestStepThatArrivesAfterItsTransactionsDeadlineMakesNoAnswerWrong(t *testing.T) {
	t.Parallel()
	for step, want := range map[string]string{"X lock": "failed", "X commit": "unknown, and paid", "X unlock": "unknown, and paid"} {
		c, payment := startStill("a", "m"), namedPayment()
		kept := c.HoldSteps(KeepStep, func(text string) bool { return strings.HasPrefix(text, step) })
		got := c.NewCoordinator("X").Transact(payment, 100*time.Millisecond, nil).Wait()
		kept.Release()
		if outcome := expectTrueAnswer(t, c, payment, got); outcome != want {
			t.Errorf("with a late %q it is %s, want %s", step, outcome, want)
		}
	}
}

// The deadline falls at each moment of a transaction in turn, and so just before and just after its Commit is sent.
func TestTransactionIsAnsweredTrulyWhereverItsDeadlineFalls(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for deadline := 5 * time.Millisecond; outcomes["paid"] == 0 && !t.Failed(); deadline += 10 * time.Millisecond {
		c, payment := startStill("a", "m"), namedPayment()
		for _, n := range c.Nodes { // so that each step outlasts a few of the coordinator's ticks
			c.Slow(n, 10*time.Millisecond)
		}
		outcomes[expectTrueAnswer(t, c, payment, c.NewCoordinator("X").Transact(payment, deadline, nil).Wait())]++
	}
	if outcomes["failed"] == 0 || outcomes["unknown, and paid"] == 0 {
		t.Errorf("the deadlines missed some part of the transaction: %v", outcomes)
	}
}
