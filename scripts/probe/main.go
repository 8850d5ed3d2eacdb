// Probe takes two measurements for docs/scale.md that the seam program does not.
//
//	probe echo ADDR                    answer floor's round trips
//	probe floor ADDR DIR DURATION      print the times of round trips to an echo, and of fsyncs in DIR
//	probe pool FILE...                 sum up what floor printed on many machines
//	probe spread ADDR...               time a split and a merge until every node knows
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) == 2 && args[0] == "echo":
		return echo(args[1])
	case len(args) == 4 && args[0] == "floor":
		duration, err := time.ParseDuration(args[3])
		if err != nil {
			return err
		}
		return floor(args[1], args[2], duration)
	case len(args) >= 2 && args[0] == "pool":
		return pool(args[1:])
	case len(args) >= 2 && args[0] == "spread":
		return spread(args[1:])
	}
	return errors.New("usage: echo ADDR | pool FILE... | spread ADDR... | floor ADDR DIR DURATION")
}

func summarize(name string, samples []time.Duration) {
	if len(samples) == 0 {
		return
	}
	slices.Sort(samples)
	at := func(q float64) float64 { return samples[int(q*float64(len(samples)-1))].Seconds() * 1000 }
	fmt.Printf("%-28s p50 %7.2f  p99 %7.2f  p99.9 %7.2f  max %7.2f ms  (%d)\n", name, at(0.5), at(0.99), at(0.999), at(1), len(samples))
}
