package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// times holds each test's part of its job's seconds, by "SUITE FOLDER TEST". Tests that play side by side share
// the time, so the parts can be added.
type times map[string]float64

// Tests that take less than leastRecorded are not written down. They, and new tests, are taken to need usualSeconds.
const leastRecorded, usualSeconds = 1, 0.2

const timesHeading = "# Seconds of its job that each test took. They only pack and order the jobs. \"make test-times\" renews them.\n"

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), timesHeading)) {
		name, seconds, _ := strings.Cut(strings.TrimSpace(line), "\t")
		if t[name], err = strconv.ParseFloat(seconds, 64); err != nil {
			return nil, fmt.Errorf("%s: %q is not a test, a tab and a number", path, line)
		}
	}
	return t, nil
}

func (t times) write(path string) error {
	text := []byte(timesHeading)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if t[name] >= leastRecorded {
			text = fmt.Appendf(text, "%s\t%.0f\n", name, t[name])
		}
	}
	return os.WriteFile(path, text, 0o644)
}

func (t times) of(name string) float64 { return max(t[name], usualSeconds) }

// cases returns the names of those that are recorded for a test.
func (t times) cases(test string) (names []string) {
	for name := range t {
		if name, ok := strings.CutPrefix(name, test+"/"); ok {
			names = append(names, name)
		}
	}
	return names
}

// learn shares out the time of a job that passed, by how long its tests say that they took.
func (t times) learn(o outcome) {
	j := o.job
	if o.failed > 0 {
		return
	}
	if j.only != "" {
		delete(t, j.name(j.only)) // the case may be gone
	}
	if j.suite.command != "" {
		t[j.name("")] = o.took.Seconds()
		return
	}
	// A test's own figure includes its cases only if they ran in turn.
	own, ofCases := map[string]float64{}, map[string]float64{}
	for name, v := range o.verdicts {
		test, _, isCase := strings.Cut(name, "/")
		switch {
		case divisible.MatchString(j.name(test)):
			if strings.Count(name, "/") == 1 {
				own[name] = v.seconds
			}
		case isCase:
			ofCases[test] += v.seconds
		default:
			own[test] = v.seconds
		}
	}
	var sum float64
	for name := range own {
		own[name] = max(own[name], ofCases[name], 0.001)
		sum += own[name]
	}
	for name, seconds := range own {
		t[j.name(name)] = o.took.Seconds() * seconds / sum
	}
}

// forgetRemoved drops the tests that these programs no longer have, and those whose folders are gone.
func (t times) forgetRemoved(programs []*program) {
	maps.DeleteFunc(t, func(name string, _ float64) bool {
		words := strings.Fields(name)
		if len(words) < 3 {
			return false
		}
		test, _, _ := strings.Cut(words[2], "/")
		_, err := os.Stat(words[1])
		return err != nil || slices.ContainsFunc(programs, func(p *program) bool {
			return p.suite.name == words[0] && p.folder == words[1] && !slices.Contains(p.tests, test)
		})
	})
}
