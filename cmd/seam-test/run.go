package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

type tally struct{ passed, failed, skipped int }

func (t *tally) add(u tally) {
	t.passed, t.failed, t.skipped = t.passed+u.passed, t.failed+u.failed, t.skipped+u.skipped
}

// An outcome is what became of a job.
type outcome struct {
	job *job
	tally
	berth     berth
	took, cpu time.Duration
	// verdicts are by test, and by "TEST/CASE".
	verdicts map[string]verdict
	// details say why it failed.
	details string
}

type verdict struct {
	// word is PASS, FAIL or SKIP.
	word    string
	seconds float64
}

func (o outcome) summary() string {
	word := "ok  "
	if o.failed > 0 {
		word = "FAIL"
	}
	return fmt.Sprintf("%s %4.0fs, %4.0fs of CPU (%3.1f cores) on %3.1f slots  %v", word, o.took.Seconds(), o.cpu.Seconds(), o.cpu.Seconds()/o.took.Seconds(), o.slots(), o.job)
}

func (o outcome) slots() float64 { return float64(o.berth.size) / float64(slot) }

// run runs the job once.
func (j *job) run(ctx context.Context, b berth, limit time.Duration) outcome {
	if b.fills() { // other programs may leave it little time
		limit *= 3
	}
	// A test program ends itself at the limit, and says where it was.
	ctx, cancel := context.WithTimeout(ctx, limit+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "sh", "-c", j.suite.command)
	if j.suite.command == "" {
		args := []string{"-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + limit.String(), "-test.parallel=" + strconv.Itoa(min(j.rule.atOnce, len(b.cores)))}
		cmd = exec.CommandContext(ctx, j.path, slices.Concat(args, j.selection(), j.suite.args)...)
	}
	cmd.Dir = j.folder
	tools, _ := filepath.Abs("bin/tools") // the working folder is known by now
	cmd.Env = append(cmd.Environ(), "PATH="+os.Getenv("PATH")+":"+tools, "SEAM_TEST_PROGRAM="+j.seam)
	if b.fills() {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(coresOfASlot))
	}

	began := time.Now()
	printed, err := runLogged(cmd, b, filepath.Join(results, strings.NewReplacer("/", "-", " ", "-").Replace(j.String())+".log"))
	o := outcome{job: j, berth: b, took: time.Since(began)}
	if cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	o.judge(printed, err)
	return o
}

// runLogged returns what a command printed. That goes to a file, since a stray child would keep a pipe open.
func runLogged(cmd *exec.Cmd, b berth, path string) (string, error) {
	log, err := os.Create(path)
	if err != nil {
		return "", err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	err = runOn(b, cmd)
	printed, readErr := os.ReadFile(path)
	return string(printed), errors.Join(err, readErr)
}

// With -test.v=test2json, a program begins its own lines with this, so that no test's output can pass for them.
const marker = "\x16"

var (
	verdictLine = re(marker + ` *--- (PASS|FAIL|SKIP): (\S+) \(([0-9.]+)s\)`)
	speakerLine = re(marker + `=== \w+ *(\S*)`)
)

// judge fails the job unless it ended well, and each of its tests said that it passed or was skipped.
func (o *outcome) judge(printed string, err error) {
	o.verdicts = map[string]verdict{}
	for _, m := range verdictLine.FindAllStringSubmatch(printed, -1) {
		seconds, _ := strconv.ParseFloat(m[3], 64) // the pattern admits only numbers
		o.verdicts[m[2]] = verdict{m[1], seconds}
	}
	counted := o.job.tests
	if _, ok := o.verdicts[o.job.only]; ok {
		counted = []string{o.job.only}
	}
	for _, test := range counted {
		switch o.verdicts[test].word {
		case "PASS":
			o.passed++
		case "SKIP":
			o.skipped++
		case "FAIL":
			o.failed++
		default:
			o.failed++
			err = errors.Join(err, fmt.Errorf("%s gave no verdict", test))
		}
	}
	if err != nil || o.failed > 0 {
		o.failed = max(1, o.failed)
		o.details = fmt.Sprintf("%s%v\n", o.withoutPasses(printed), err)
	} else if o.job.suite.command != "" {
		o.passed++
	}
}

// withoutPasses leaves out the framing, and what the tests that passed have logged. Their logs are indented,
// and a crash's report is not, so that is kept from its first line on.
func (o *outcome) withoutPasses(printed string) string {
	var kept strings.Builder
	var passed bool
	for line := range strings.Lines(printed) {
		if m := speakerLine.FindStringSubmatch(line); m != nil {
			passed = o.verdicts[m[1]].word == "PASS"
		} else if m := verdictLine.FindStringSubmatch(line); m == nil || m[1] == "FAIL" {
			if passed = passed && strings.HasPrefix(line, " "); !passed {
				kept.WriteString(strings.ReplaceAll(line, marker, ""))
			}
		}
	}
	return kept.String()
}
