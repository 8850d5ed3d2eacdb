package main

import (
	"errors"
	"io"
	"net"
	"os"
	"time"
)

func echo(addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	for {
		c, err := l.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer c.Close()
			io.Copy(c, c)
		}()
	}
}

// floor times the least that a replicated write needs: a round trip to the
// leader, another to a follower, and an fsync of space that is already allocated.
func floor(addr, dir string, duration time.Duration) error {
	c, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := os.CreateTemp(dir, "floor")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()

	message := make([]byte, 256)
	roundTrip := func() error {
		_, writeErr := c.Write(message)
		_, readErr := io.ReadFull(c, message)
		return errors.Join(writeErr, readErr)
	}
	var trips, syncs, totals []time.Duration
	for began := time.Now(); len(totals) == 0 || time.Since(began) < duration; time.Sleep(5 * time.Millisecond) {
		t0 := time.Now()
		first := roundTrip()
		t1 := time.Now()
		_, writeErr := f.WriteAt(message, 0)
		syncErr := f.Sync()
		t2 := time.Now()
		if err := errors.Join(first, writeErr, syncErr, roundTrip()); err != nil {
			return err
		}
		trips, syncs, totals = append(trips, t1.Sub(t0)), append(syncs, t2.Sub(t1)), append(totals, time.Since(t0))
	}
	summarize("round trip", trips)
	summarize("fsync", syncs)
	summarize("two round trips and an fsync", totals)
	return nil
}
