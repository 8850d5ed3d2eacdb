package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

var (
	// A step of the tutorial is a block of commands, and then a block with their output if they have any.
	tutorialStep = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")
	// A step that needs a terminal of its own.
	tutorialCluster = regexp.MustCompile(`^seam local --port (\d+)\n$`)
	shownTimestamp  = regexp.MustCompile(`\d{19}`)
)

// TestTutorialsHoldsMoveMoneyOnce runs that section's commands again, from each point at which they could be killed.
func TestTutorialsHoldsMoveMoneyOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the tutorial needs curl")
	}
	page, err := os.ReadFile("../../docs/tutorial.md")
	must(t, err)
	step := func(with string) string {
		steps := tutorialStep.FindAllStringSubmatch(string(page), -1)
		return steps[slices.IndexFunc(steps, func(step []string) bool { return strings.Contains(step[1], with) })][1]
	}
	c, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "acct/alice", "100")
	s.ok("put", "acct/bob", "0")
	s.ok("put", "hold/1500000000000000000/1/acct/alice", "1")
	s.ok("put", "hold/1500000000000000000/2/acct/bob", "2")
	script := fmt.Sprintf("set +e\nexport SEAM_ENDPOINTS=%s SEAM_INSECURE=1\nAPI=http://%s/v1\nmade=%d\n", c.Endpoints()[0], c.Node(0).HTTP, time.Now().UnixNano())
	script += step("commit() {") + step("authorize() {")
	hotel := strings.SplitAfter(step("hotel="), "\n")
	for cut := range hotel {
		script += strings.Join(hotel[:cut+1], "")
	}
	runScript(t, script+step("taxi=")+step("taxi="))
	s.prints("acct/alice\t89\nacct/bob\t14\n", "scan", "", "")
}

// TestTutorial runs the tutorial's commands in one shell. Only the ports differ from the page's.
func TestTutorial(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"bash", "curl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("the tutorial needs", program)
		}
	}
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	steps := tutorialStep.FindAllStringSubmatch(string(page), -1)
	if len(steps) == 0 || strings.Contains(tutorialStep.ReplaceAllString(string(page), ""), "```") {
		t.Fatal("every block of the tutorial must be commands, or the output right after them")
	}

	const endOfStep = "-- end of step --\n"
	var script strings.Builder
	var moved []string
	for _, step := range steps {
		if found := tutorialCluster.FindStringSubmatch(step[1]); found != nil {
			p := startLocal(t)
			defer p.interrupt()
			port, _ := strconv.Atoi(found[1])
			moved = append(moved, fmt.Sprint("127.0.0.1:", port), p.addrs[0], fmt.Sprint("http://127.0.0.1:", port+1), p.consoles[0])
		} else {
			script.WriteString(strings.NewReplacer(moved...).Replace(step[1]))
		}
		script.WriteString("echo " + endOfStep)
	}

	outputs := strings.Split(runScript(t, script.String()), endOfStep)
	timestamps := map[string]string{}
	for i, step := range steps {
		if i >= len(outputs)-1 || !showsOutput(step[2], outputs[i], timestamps) {
			t.Fatalf("%s\nprinted\n%s\nand the tutorial shows\n%s", step[1], outputs[i], step[2])
		}
	}
}

// runScript returns the standard output of a script, which stops at the first command that fails.
func runScript(t *testing.T, script string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-euc", script)
	cmd.Dir, cmd.Stderr = t.TempDir(), t.Output()
	// Nothing else is inherited, so no proxy, locale or .curlrc of the user's takes part.
	cmd.Env = []string{"PATH=" + filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH"), "HOME=" + cmd.Dir, "GORACE=atexit_sleep_ms=0"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	out, err := cmd.Output()
	if err != nil {
		t.Error("the script failed:", err)
	}
	return string(out)
}

// showsOutput reports whether the page's text stands for what was printed. "..." is any part of a line,
// and each of the page's timestamps is the same real one wherever it appears.
func showsOutput(shown, printed string, timestamps map[string]string) bool {
	pattern := shownTimestamp.ReplaceAllLiteralString(regexp.QuoteMeta(shown), `(\d{19})`)
	// Whether a space follows a comma in JSON differs from build to build.
	pattern = strings.NewReplacer(`\.\.\.`, `.*`, `, `, `, ?`).Replace(pattern)
	found := regexp.MustCompile(`^` + pattern + `$`).FindStringSubmatch(printed)
	if found == nil {
		return false
	}
	for i, name := range shownTimestamp.FindAllString(shown, -1) {
		if earlier, seen := timestamps[name]; seen && earlier != found[i+1] {
			return false
		}
		timestamps[name] = found[i+1]
	}
	return true
}
