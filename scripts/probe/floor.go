package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/sleep"
)

// These are as in the ledger's driver.
const (
	writeShare = 3.0 / 11
	nap        = 500 * time.Microsecond
)

// warmUp is not measured. Drivers that were started together all begin within it.
const warmUp = 3 * time.Second

var kindNames = []string{kindWrite: "write", kindRead: "read"}

func newHistograms() (byKind []*hdrhistogram.Histogram) {
	for range kindNames {
		byKind = append(byKind, newHistogram())
	}
	return byKind
}

// floor sends bare servers the ledger's mix in an open loop, and prints a histogram for each kind of request.
func floor(rate float64, duration time.Duration, addrs []string) error {
	secure, err := bareTLS()
	if err != nil {
		return err
	}
	conns := make([]net.Conn, len(addrs))
	var dials errgroup.Group
	for i, addr := range addrs {
		dials.Go(func() (err error) {
			conns[i], err = dial(addr, secure)
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		return err
	}

	var (
		mu   sync.Mutex
		open sync.WaitGroup
	)
	began, latencies, ended := time.Now(), newHistograms(), make(chan error)
	for _, c := range conns {
		go func() {
			ended <- receive(c, func(answers []byte) {
				mu.Lock()
				defer mu.Unlock()
				for m := range slices.Chunk(answers, messageSize) {
					if due := time.Duration(numberOf(m)); due > warmUp {
						record(latencies[m[0]], time.Since(began)-due)
					}
					open.Done()
				}
			})
		}()
	}
	go func() {
		send(conns, rate, began, warmUp+duration, &open)
		open.Wait()
		ended <- nil
	}()
	if err := <-ended; err != nil {
		return err
	}
	for _, h := range latencies {
		text, err := h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return err
		}
		fmt.Printf("%s\n", text)
	}
	return nil
}

// send makes a Poisson process of requests, each of which carries the time when it was due.
func send(conns []net.Conn, rate float64, began time.Time, end time.Duration, open *sync.WaitGroup) {
	alarm := sleep.NewAlarm()
	defer alarm.Close()
	for due := time.Duration(0); due < end; {
		now, batches := time.Since(began), map[net.Conn][]byte{}
		for ; due <= now; due += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
			c, kind := conns[rand.IntN(len(conns))], byte(kindRead)
			if rand.Float64() < writeShare {
				kind = kindWrite
			}
			batches[c] = appendMessage(batches[c], kind, uint64(due))
			open.Add(1)
		}
		for c, batch := range batches {
			go c.Write(batch) // its reader reports a failure
		}
		if wait := max(due, now+nap) - time.Since(began); wait > 0 {
			alarm.Sleep(wait)
		}
	}
}

func pool(files []string) error {
	all := newHistograms()
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		lines := strings.Fields(string(text))
		if len(lines) != len(all) {
			return errors.New(file + " is not the output of a floor that ran to its end")
		}
		for kind, line := range lines {
			h, err := hdrhistogram.Decode([]byte(line))
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			all[kind].Merge(h)
		}
	}
	for kind, h := range all {
		summarize(kindNames[kind], h)
	}
	return nil
}
