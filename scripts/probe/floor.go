package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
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
	for began := time.Now(); time.Since(began) < duration; time.Sleep(50 * time.Millisecond) {
		t0 := time.Now()
		first := roundTrip()
		t1 := time.Now()
		_, writeErr := f.WriteAt(message, 0)
		syncErr := f.Sync()
		t2 := time.Now()
		if err := errors.Join(first, writeErr, syncErr, roundTrip()); err != nil {
			return err
		}
		fmt.Println(t1.Sub(t0).Microseconds(), t2.Sub(t1).Microseconds(), time.Since(t0).Microseconds())
	}
	return nil
}

func pool(files []string) error {
	var columns [3][]time.Duration
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for i, field := range strings.Fields(string(text)) {
			micros, err := strconv.Atoi(field)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			columns[i%3] = append(columns[i%3], time.Duration(micros)*time.Microsecond)
		}
	}
	summarize("round trip", columns[0])
	summarize("fsync", columns[1])
	summarize("two round trips and an fsync", columns[2])
	return nil
}
