package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// testFile returns a file of tests, each of which prints "ran NAME" and then does as its body says.
func testFile(bodies map[string]string) string {
	text := "package p\n\nimport (\"os\"; \"testing\")\n\nvar _ = os.Exit\n"
	for name, body := range bodies {
		text += "func " + name + "(t *testing.T) {\nran := func(t *testing.T) { t.Log(\"ran\", t.Name()) }\nran(t)\n" + body + "\n}\n"
	}
	return text
}

// try runs suites in a module of these files. It returns the output, and how often each test ran.
func try(t *testing.T, limit time.Duration, files map[string]string, suites ...suite) (passed bool, out string, ran map[string]int) {
	t.Chdir(t.TempDir())
	files["go.mod"] = "module example.com/m\ngo 1.26\n"
	files[recordedTimes] = timesHeading + files[recordedTimes]
	for name, text := range files {
		must(t, os.MkdirAll(filepath.Dir(name), 0o755))
		must(t, os.WriteFile(name, []byte(text), 0o644))
	}
	cores, err := usableCores()
	must(t, err)
	var printed strings.Builder
	r := runner{suites: suites, rules: rules, in: re(""), run: re(""), cores: slices.Repeat(cores, coresOfAFiller)[:coresOfAFiller], limit: limit, out: &printed}
	passed, ran = r.test(t.Context()), map[string]int{}
	logs, _ := filepath.Glob(results + "/*.log")
	for _, log := range logs {
		text, err := os.ReadFile(log)
		must(t, err)
		for _, m := range re(`ran (\S+)`).FindAllStringSubmatch(string(text), -1) {
			ran[m[1]]++
		}
	}
	return passed, printed.String(), ran
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var plain = suite{name: "plain", module: "."}

func TestEachTestRunsOnceWhateverIsRecorded(t *testing.T) {
	passed, out, ran := try(t, time.Minute, map[string]string{
		"a/p/p_test.go":      testFile(map[string]string{"TestLong": "", "TestLonger": "", "TestNew": "", "TestSkips": "t.Skip()"}),
		"a/p/system_test.go": "//go:build system\n\n" + testFile(map[string]string{"TestTagged": ""}),
		"b/p/p_test.go": testFile(map[string]string{"TestInANamesake": ""}) +
			"func FuzzIt(f *testing.F) { f.Log(\"ran FuzzIt\"); f.Fuzz(func(*testing.T, int) {}) }\nfunc Example() {\nprintln(\"ran Example\")\n// Output:\n}\n",
		"d/testing/sim/p_test.go": testFile(map[string]string{"TestPatient": ""}),
		"c/chaos/p_test.go":       testFile(map[string]string{"TestScenarios": `for _, name := range []string{"old", "old+new", "new"} { t.Run(name, ran) }`}),
		recordedTimes: "plain a/p TestLong\t80\nplain a/p TestLonger\t200\nplain a/p TestGone\t9\nplain gone TestLong\t9\n" +
			"plain c/chaos TestScenarios/old\t9\nplain c/chaos TestScenarios/old+new\t9\nplain c/chaos TestScenarios/gone\t9\n",
	}, plain, suite{name: "system", module: ".", tag: "system"}, suite{name: "command", command: "echo ran command"})
	if !passed || !strings.HasSuffix(out, "\n12 passed, 0 failed\n") {
		t.Errorf("passed: %v\n%s", passed, out)
	}
	for _, name := range strings.Fields("TestLong TestLonger TestNew TestSkips TestTagged TestInANamesake TestPatient FuzzIt Example TestScenarios/old TestScenarios/old+new TestScenarios/new command") {
		if ran[name] != 1 {
			t.Errorf("%s ran %d times", name, ran[name])
		}
	}
	if canFill && !strings.Contains(out, "on 0.0 slots  plain d/testing/sim") {
		t.Errorf("the patient test held a slot:\n%s", out)
	}
	learned, err := readTimes(results + "/times.txt")
	must(t, err)
	for name, seconds := range learned {
		if strings.Contains(strings.ToLower(name), "gone") || seconds == 200 {
			t.Errorf("%s is still recorded with %v s", name, seconds)
		}
	}
}

func TestWhateverGoesWrongFailsTheRunAndIsShown(t *testing.T) {
	one := func(body string) string { return testFile(map[string]string{"TestIt": body}) }
	for name, c := range map[string]struct {
		file, shown string
		suite       suite
	}{
		"failure":          {one(`t.Error("wrong answer")`), "wrong answer", plain},
		"failure of case":  {one(`t.Run("a", func(t *testing.T) { t.Parallel(); t.Error("wrong answer") })`), "wrong answer", plain},
		"panic":            {one(`panic("halted")`), "halted", plain},
		"early exit":       {one(`os.Exit(0)`), "os.Exit(0)", plain},
		"kill":             {one(`p, _ := os.FindProcess(os.Getpid()); p.Kill(); select {}`), "killed", plain},
		"timeout":          {one(`select {}`), "test timed out", plain},
		"crash afterwards": {one("") + `func TestMain(m *testing.M) { m.Run(); panic("halted") }`, "halted", plain},
		"test left out":    {one("") + `func TestMain(m *testing.M) { if len(os.Args) == 2 { m.Run() } }`, "TestIt gave no verdict", plain},
		"compiler":         {one("nonsense"), "nonsense", plain},
		"no test":          {"package p", "no such test", plain},
		"command":          {"package p", "said so", suite{name: "command", command: "echo said so; false"}},
		"before":           {one(""), "said so", suite{name: "plain", module: ".", before: "echo said so; false"}},
	} {
		t.Run(name, func(t *testing.T) {
			limit := time.Minute
			if name == "timeout" {
				limit = time.Second
			}
			passed, out, ran := try(t, limit, map[string]string{"p_test.go": c.file}, c.suite)
			if passed || !strings.Contains(out, c.shown) || !strings.HasSuffix(out, " passed, 1 failed\n") || ran["TestIt"] > 1 {
				t.Errorf("passed: %v, after %d tries\n%s", passed, ran["TestIt"], out)
			}
		})
	}
}

func TestNoCoreIsGivenOutTwice(t *testing.T) {
	for _, n := range []int{1, 2, 4, 6, 8, 12, 30, 32} {
		cores := make([]int, n)
		for i := range cores {
			cores[i] = i
		}
		var jobs []*job
		for i := range 300 {
			jobs = append(jobs, &job{rule: &rule{size: []size{twoSlots, slot, halfSlot, halfSlot, slot}[i%5], patient: i%5 == 4}})
		}
		var mu sync.Mutex
		var fillers atomic.Int32
		halves := make([]size, n)
		use := func(cores []int, by size) {
			mu.Lock()
			defer mu.Unlock()
			for _, core := range cores {
				if halves[core] += by; halves[core] > slot {
					t.Errorf("core %d of %d is crowded", core, n)
				}
			}
		}
		left := slices.Clone(jobs)
		for o := range dispatch(jobs, cores, func(j *job, b berth) outcome {
			if !b.fills() {
				use(b.cores, min(j.rule.size, slot))
				defer use(b.cores, -min(j.rule.size, slot))
			} else {
				defer fillers.Add(-1)
				if now := fillers.Add(1); !j.rule.patient || int(now) > n/coresOfAFiller {
					t.Errorf("%d jobs have no slot on %d cores, and the last is patient: %v", now, n, j.rule.patient)
				}
			}
			time.Sleep(100 * time.Microsecond) // so that jobs overlap
			return outcome{job: j, berth: b}
		}) {
			if slots := int(o.job.rule.size+1) / 2; len(o.berth.cores) < min(n, slots*coresOfASlot) {
				t.Errorf("a job of size %d got %d cores of %d", o.job.rule.size, len(o.berth.cores), n)
			}
			left = slices.DeleteFunc(left, func(j *job) bool { return j == o.job })
		}
		if len(left) > 0 {
			t.Errorf("%d jobs did not run on %d cores", len(left), n)
		}
	}
}
