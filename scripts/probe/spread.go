package main

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

const (
	rounds = 10
	// Asking every node this often would load a large cluster more than the news does.
	mostAsked = 50
	askEvery  = 5 * time.Millisecond
)

// spread times how long after a split or a merge is acknowledged a client that
// asks some node for the route is told of it.
func spread(addrs []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	c, err := client.New(client.Config{Endpoints: addrs[:1], Insecure: true})
	if err != nil {
		return err
	}
	defer c.Close()
	var nodes []seampb.KVClient
	for i := range min(len(addrs), mostAsked) {
		addr := addrs[i*len(addrs)/min(len(addrs), mostAsked)]
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return err
		}
		defer conn.Close()
		nodes = append(nodes, seampb.NewKVClient(conn))
	}

	left := fmt.Appendf(nil, "probe/%d", time.Now().UnixNano())
	key := append(bytes.Clone(left), '+')
	if _, err := awaitAll(ctx, nodes, key, false); err != nil { // connects
		return err
	}
	splits, merges := newHistogram(), newHistogram()
	for range rounds {
		if err := c.Split(ctx, key); err != nil {
			return err
		}
		delays, err := awaitAll(ctx, nodes, key, true)
		if err != nil {
			return err
		}
		record(splits, delays...)
		time.Sleep(100 * time.Millisecond)
		if _, err := c.Merge(ctx, left); err != nil {
			return err
		}
		if delays, err = awaitAll(ctx, nodes, key, false); err != nil {
			return err
		}
		record(merges, delays...)
		time.Sleep(100 * time.Millisecond)
	}
	summarize("a split is known after", splits)
	summarize("a merge is known after", merges)
	return nil
}

// awaitAll returns how long each node takes to agree on whether a range starts at key.
func awaitAll(ctx context.Context, nodes []seampb.KVClient, key []byte, starts bool) ([]time.Duration, error) {
	began, delays := time.Now(), make([]time.Duration, len(nodes))
	var all errgroup.Group
	for i, node := range nodes {
		all.Go(func() error {
			for ; ; time.Sleep(askEvery) {
				resp, err := node.Routes(ctx, &seampb.RoutesRequest{Start: key, Limit: 1})
				if err != nil || len(resp.Routes) > 0 && bytes.Equal(resp.Routes[0].Range.GetStart(), key) == starts {
					delays[i] = time.Since(began)
					return err
				}
			}
		})
	}
	return delays, all.Wait()
}
