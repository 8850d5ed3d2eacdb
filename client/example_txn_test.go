package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/seamkv/seam/client"
)

// A payment is a debit, a credit and a journal entry, all or nothing. It has a dated
// ID, so that any process may repeat it however late.
func ExampleClient_Commit() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	carol, dave := []byte("balance/carol"), []byte("balance/dave")
	made := c.Now() // saved with each ID, and the same in every repeat
	if _, err := c.Add(ctx, carol, 100, client.DatedRequestID("deposit", made)); err != nil {
		log.Fatal(err)
	}

	pay := func(entry string, amount int64) {
		txn := client.NewTxn().
			Transfer(carol, dave, amount, client.Floor(0)).
			PutIfAbsent([]byte(entry), fmt.Appendf(nil, "carol pays dave %d", amount))
		r, err := c.Commit(ctx, txn, client.DatedRequestID(entry, made))
		if leg, ok := errors.AsType[*client.LegError](err); ok {
			fmt.Printf("%s declined: %s holds %d\n", entry, leg.Key, leg.Total)
		} else if err != nil {
			fmt.Println(entry, "failed:", errors.Is(err, client.ErrRequestIDReused))
		} else {
			fmt.Println(entry, "paid; a replay:", r.Replayed)
		}
	}
	pay("journal/1", 70)
	pay("journal/1", 70)
	pay("journal/1", 5)
	pay("journal/2", 50)

	r, err := c.Commit(ctx, client.NewTxn().Get(carol).Get(dave))
	fmt.Println(string(r.Legs[0].Value), string(r.Legs[1].Value), err)
	// Output:
	// journal/1 paid; a replay: false
	// journal/1 paid; a replay: true
	// journal/1 failed: true
	// journal/2 declined: balance/carol holds 30
	// 30 70 <nil>
}

// A name and its index entry change together, unless the new name is taken. Then the
// other branch says by whom.
func ExampleTxn_Else() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	claim := func(user, name string) {
		index := []byte("name/" + name)
		r, err := c.Commit(ctx, client.NewTxn().
			PutIfAbsent(index, []byte(user)).
			Put([]byte("user/"+user), []byte(name)).
			Else().Get(index))
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Printf("%s is taken by user %s\n", name, r.Legs[2].Value)
		case err != nil:
			log.Fatal(err)
		default:
			fmt.Printf("user %s is now %s\n", user, name)
		}
	}
	claim("1", "erin")
	claim("2", "erin")
	// Output:
	// user 1 is now erin
	// erin is taken by user 1
}

// One payer is in two legs, and the statement's entry says what they left.
func ExampleTxn_PutEntry() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	frank, entry := []byte("balance/frank"), []byte("statement/frank/rent")
	pay := client.NewTxn().
		Transfer(frank, []byte("balance/gina"), 70, client.Floor(0)).
		Add(frank, -1, client.Floor(0), client.MustExist()).Add([]byte("balance/fees"), 1).
		If(entry, client.VersionIs(0)).
		PutEntry(entry, []client.Field{client.SequenceOf(frank), client.Text(": rent, leaving "), client.BalanceOf(frank)})

	made := c.Now()
	if _, err := c.Add(ctx, frank, 100, client.DatedRequestID("deposit", made)); err != nil {
		log.Fatal(err)
	}
	if _, err := c.Commit(ctx, pay, client.DatedRequestID(string(entry), made)); err != nil {
		log.Fatal(err)
	}
	r, err := c.Get(ctx, entry)
	fmt.Println(string(r.Value), err)
	// Output: 2: rent, leaving 29 <nil>
}

// Lines sort in the order of their payments, so one reverse scan gives the latest page.
func ExampleTxn_PutLine() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	till, bank := []byte("balance/till"), []byte("balance/till's bank")
	for _, amount := range []int64{5, 20, 7} {
		txn := client.NewTxn().Balanced().Transfer(bank, till, amount).PutLine(
			[]client.Field{client.Text("lines/till/"), client.SequenceOf(till)},
			[]client.Field{client.Text(fmt.Sprint("got ", amount, ", making ")), client.BalanceOf(till)})
		if _, err := c.Commit(ctx, txn); err != nil {
			log.Fatal(err)
		}
	}
	page, err := c.Scan(ctx, []byte("lines/till/"), []byte("lines/till0"), client.Reverse(), client.Limit(2))
	if err != nil {
		log.Fatal(err)
	}
	for _, line := range page.Items {
		fmt.Printf("%s %s\n", line.Key, line.Value)
	}
	// Output:
	// lines/till/0000000000000000003 got 7, making 32
	// lines/till/0000000000000000002 got 20, making 25
}

// A hold that has expired can be released, and no longer captured.
func ExampleTxn_IfCommitTime() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	guest, hotel, expiry := []byte("balance/guest"), []byte("balance/hotel"), c.Now()-int64(time.Second)
	hold := fmt.Appendf(nil, "hold/%d/room-12/%s", expiry, guest)
	if _, err := c.Commit(ctx, client.NewTxn().Transfer(guest, hold, 80)); err != nil {
		log.Fatal(err)
	}

	capture := client.NewTxn().IfCommitTime(client.Before(expiry)).Transfer(hold, hotel, 30, client.Floor(0))
	_, err := c.Commit(ctx, capture)
	fmt.Println("capture:", err)

	release := client.NewTxn().IfCommitTime(client.NotBefore(expiry)).Delete(hold, client.If(client.ValueIs([]byte("80")))).Add(guest, 80)
	_, err = c.Commit(ctx, release)
	fmt.Println("release:", err)
	// Output:
	// capture: leg 0, on the commit time: condition failed
	// release: <nil>
}
