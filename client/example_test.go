package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"

	"github.com/seamkv/seam/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.New(client.Config{Endpoints: endpoints(), Insecure: true})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	if _, err := c.Put(ctx, []byte("greeting"), []byte("hello")); err != nil {
		log.Fatal(err)
	}
	got, err := c.Get(ctx, []byte("greeting"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(got.Found, string(got.Value))
	// Output: true hello
}

// A cluster that runs with --certs needs three of the files that "seam certs" made.
func ExampleConfig_tls() {
	secure, err := client.LoadTLS("certs")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{Endpoints: []string{"db1:7400", "db2:7400", "db3:7400"}, TLS: secure})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

// A payment has a dated ID, so that any process may repeat it however late,
// and a floor, so that it cannot overdraw the account.
func ExampleClient_Add() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	account := []byte("balance/alice")
	made := c.Now() // saved with each ID, and the same in every repeat

	pay := func(id string, amount int64) {
		r, err := c.Add(ctx, account, amount, client.DatedRequestID(id, made), client.Floor(0))
		switch {
		case errors.Is(err, client.ErrBelowFloor):
			fmt.Println(id, "declined; the balance is", r.Total)
		case err != nil:
			log.Fatal(err) // or try again later, with the same ID and date
		default:
			fmt.Println(id, "done; the balance is", r.Total)
		}
	}
	pay("salary", 100)
	pay("rent", -70)
	pay("rent", -70)
	pay("holiday", -50)
	// Output:
	// salary done; the balance is 100
	// rent done; the balance is 30
	// rent done; the balance is 30
	// holiday declined; the balance is 30
}

// A read, a change and a conditional write, repeated until nobody came between.
func ExampleIf() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	key := []byte("tags")

	addTag := func(tag string) error {
		for {
			old, err := c.Get(ctx, key)
			if err != nil {
				return err
			}
			_, err = c.Put(ctx, key, append(old.Value, tag...), client.If(client.ModifiedAt(old.Modified)))
			if !errors.Is(err, client.ErrConditionFailed) {
				return err
			}
		}
	}
	if err := errors.Join(addTag("#red"), addTag("#round")); err != nil {
		log.Fatal(err)
	}
	got, err := c.Get(ctx, key)
	fmt.Println(string(got.Value), err)
	// Output: #red#round <nil>
}

// The past is read from followers, which takes load off the leaders.
func ExampleAt() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	key := []byte("rate/EUR")

	first, err := c.Put(ctx, key, []byte("1.08"))
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Put(ctx, key, []byte("1.11")); err != nil {
		log.Fatal(err)
	}
	then, err := c.Get(ctx, key, client.At(first.Timestamp))
	fmt.Println(string(then.Value), err)
	// Output: 1.08 <nil>
}

// Pages of one snapshot.
func ExampleClient_Scan() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	for _, key := range []string{"user/ann", "user/bob", "user/cy"} {
		if _, err := c.Put(ctx, []byte(key), nil); err != nil {
			log.Fatal(err)
		}
	}

	end := []byte("user0") // '0' follows '/'
	page, err := c.Scan(ctx, []byte("user/"), end, client.Limit(2), client.ForPaging())
	for {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d from %s\n", len(page.Items), page.Items[0].Key)
		if !page.More {
			break
		}
		page, err = c.Scan(ctx, page.Next, end, client.Limit(2), client.AtConfirmed(page.Timestamp))
	}
	// Output:
	// 2 from user/ann
	// 1 from user/cy
}

// Archival: copy a span out at one timestamp, and delete it unless something has been put there since.
func ExampleClient_Iterate() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	for _, key := range []string{"journal/2025/1", "journal/2025/2", "journal/2026/1"} {
		if _, err := c.PutIfAbsent(ctx, []byte(key), []byte("entry")); err != nil {
			log.Fatal(err)
		}
	}

	start, end := []byte("journal/"), []byte("journal/2026")
	ts, err := c.Instant(ctx, client.Span{Start: start, End: end})
	if err != nil {
		log.Fatal(err)
	}
	for item, err := range c.Iterate(ctx, start, end, client.AtConfirmed(ts)) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("archived", string(item.Key))
	}
	purge := client.NewTxn().IfSpan(start, end, client.NotPutSince(ts)).DeleteSpan(start, end)
	if _, err := c.Commit(ctx, purge, client.DatedRequestID(fmt.Sprint("archive/2025/", ts), ts)); err != nil {
		log.Fatal(err) // after ErrConditionFailed, copy the span again
	}
	left, _, err := c.Count(ctx, start, []byte("journal0"))
	fmt.Println(left, "left", err)
	// Output:
	// archived journal/2025/1
	// archived journal/2025/2
	// 1 left <nil>
}

// Many operations in flight, from one goroutine.
func ExampleClient_Go() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	var wg sync.WaitGroup
	for range 1000 {
		wg.Add(1)
		c.Go(ctx, client.OpAdd([]byte("visits"), 1), func(_ client.Result, err error) {
			if err != nil {
				log.Print(err)
			}
			wg.Done()
		})
	}
	wg.Wait()
	got, err := c.Get(ctx, []byte("visits"))
	fmt.Println(string(got.Value), err)
	// Output: 1000 <nil>
}

// The balances are all of one instant, so no transfer among them is seen half made.
func ExampleClient_BatchGet() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	accounts := [][]byte{[]byte("wallet/zoe"), []byte("wallet/nobody"), []byte("wallet/ann")}
	if _, err := c.Commit(ctx, client.NewTxn().Transfer(accounts[0], accounts[2], 30), client.DatedRequestID("gift", c.Now())); err != nil {
		log.Fatal(err)
	}

	balances, err := c.BatchGet(ctx, accounts)
	if err != nil {
		log.Fatal(err)
	}
	for i, balance := range balances {
		fmt.Printf("%s %v %q\n", accounts[i], balance.Found, balance.Value)
	}
	// Output:
	// wallet/zoe true "-30"
	// wallet/nobody false ""
	// wallet/ann true "30"
}
