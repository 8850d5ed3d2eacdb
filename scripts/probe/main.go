// Probe takes measurements for docs/scale.md that the seam program does not.
//
//	probe bare ADDR LOG FOLLOWER...      be a server that only replicates and syncs, with no Seam in it
//	probe floor RATE DURATION ADDR...    load such servers, and print the latencies
//	probe pool FILE...                   sum up what floor printed on many machines
//	probe spread ADDR...                 time a split and a merge until every node of an insecure cluster knows
//	probe sample [HTTP-ADDR...]          print this machine's counters and its servers' metrics, until killed
//	probe account FROM TO FILE...        sum up what sample printed on many machines, between two Unix times
//
// If SEAM_CERTS names a folder made by "seam certs", bare, floor and sample use TLS.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) >= 4 && args[0] == "bare":
		return serveBare(args[1], args[2], args[3:])
	case len(args) >= 4 && args[0] == "floor":
		rate, rateErr := strconv.ParseUint(args[1], 10, 32)
		duration, err := time.ParseDuration(args[2])
		if err != nil || rateErr != nil || rate == 0 {
			return errors.New("floor needs a rate such as 1000, and a duration such as 30s")
		}
		return floor(float64(rate), duration, args[3:])
	case len(args) >= 2 && args[0] == "pool":
		return pool(args[1:])
	case len(args) >= 2 && args[0] == "spread":
		return spread(args[1:])
	case len(args) >= 1 && args[0] == "sample":
		return takeSamples(args[1:])
	case len(args) >= 4 && args[0] == "account":
		from, fromErr := strconv.ParseFloat(args[1], 64)
		to, err := strconv.ParseFloat(args[2], 64)
		if err != nil || fromErr != nil || to <= from {
			return errors.New("account needs two Unix times, and the earlier first")
		}
		return printAccount(from, to, args[3:])
	}
	return errors.New("usage: bare ADDR LOG FOLLOWER... | floor RATE DURATION ADDR... | pool FILE... | spread ADDR [ADDR...] | account FROM TO FILE... | sample [HTTP-ADDR...]")
}

// bareTLS returns the configuration for both ends of a connection, or nil. They share the nodes' certificate.
func bareTLS() (*tls.Config, error) {
	dir := os.Getenv("SEAM_CERTS")
	if dir == "" {
		return nil, nil
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key"))
	if err != nil {
		return nil, err
	}
	secure := &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: x509.NewCertPool()}
	secure.RootCAs.AddCert(own.Leaf)
	for _, ip := range own.Leaf.IPAddresses {
		secure.ServerName = ip.String()
	}
	for _, name := range own.Leaf.DNSNames {
		secure.ServerName = name
	}
	return secure, nil
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

func record(h *hdrhistogram.Histogram, samples ...time.Duration) {
	for _, d := range samples {
		_ = h.RecordValue(min(d, time.Hour).Microseconds()) // fails only out of range
	}
}

func summarize(name string, h *hdrhistogram.Histogram) {
	at := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	fmt.Printf("%-24s p50 %7.2f  p99 %7.2f  p99.9 %7.2f  max %7.2f ms  (%d)\n", name, at(50), at(99), at(99.9), at(100), h.TotalCount())
}
