package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sync/errgroup"
)

// samplePeriod keeps a machine's samples of half an hour under half a megabyte.
const samplePeriod = 4 * time.Second

// A sample is what one machine and its servers had counted at one moment.
type sample struct {
	Time    float64            // Unix seconds
	Machine map[string]float64 // the kernel's counters; times are in seconds
	Servers []counters         // nil for one that did not answer
}

// counters are a server's metrics, by their names and labels as it prints them.
type counters = map[string]float64

// takeSamples prints compressed samples until it is killed. Each is flushed, so a kill loses none.
func takeSamples(addrs []string) error {
	secure, err := bareTLS()
	if err != nil {
		return err
	}
	client, scheme := &http.Client{Timeout: samplePeriod / 2, Transport: &http.Transport{TLSClientConfig: secure}}, "http://"
	if secure != nil {
		scheme = "https://"
	}
	out := gzip.NewWriter(os.Stdout)
	for tick := time.Tick(samplePeriod); ; <-tick {
		s := sample{Time: float64(time.Now().UnixMilli()) / 1000, Servers: make([]counters, len(addrs))}
		if s.Machine, err = kernelCounters(); err != nil {
			return err
		}
		var scrapes errgroup.Group
		for i, addr := range addrs {
			scrapes.Go(func() error {
				s.Servers[i] = scrape(client, scheme+addr+"/metrics")
				return nil
			})
		}
		scrapes.Wait()
		if err := json.NewEncoder(out).Encode(s); err != nil {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
}

// scrape returns a server's metrics that are not 0, or nil if it is paused or down.
func scrape(client *http.Client, url string) counters {
	response, err := client.Get(url)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics, lines := counters{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		wanted := strings.HasPrefix(name, "seam_") || strings.HasPrefix(name, "process_") || strings.HasPrefix(name, "go_gc_duration_seconds_")
		if value, _ := strconv.ParseFloat(text, 64); wanted && value != 0 {
			metrics[name] = value
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return metrics
}

func kernelCounters() (map[string]float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	c := map[string]float64{
		"cores": float64(len(stat.CPU)), "user": cpu.User + cpu.Nice, "kernel": cpu.System + cpu.IRQ + cpu.SoftIRQ,
		"iowait": cpu.Iowait, "idle": cpu.Idle, "stolen": cpu.Steal,
	}

	links, err := proc.NetDev()
	if err != nil {
		return nil, err
	}
	for name, link := range links {
		c["packets "+name], c["sent "+name] = float64(link.TxPackets), float64(link.TxBytes)
	}

	block, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	disks, err := block.ProcDiskstats()
	for _, disk := range disks {
		if disk.WriteIOs > 0 {
			c["busy "+disk.DeviceName], c["written "+disk.DeviceName] = float64(disk.IOsTotalTicks)/1000, float64(disk.WriteSectors)*512
		}
	}
	return c, err
}
