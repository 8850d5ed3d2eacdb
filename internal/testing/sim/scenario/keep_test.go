package scenario

import (
	"strings"
	"testing"
)

// B is right, but is away when the operator chooses A. Were it replaced meanwhile, it would delete its replica and keep no copy.
func TestVoterThatIsAwayIsNotRuledOutWithoutACopy(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"start B", "force B A"} {
		t.Run(way, func(t *testing.T) {
			s := startWithATie(t, "A")
			if got := do(t, s, "crash B kill", "release b", "run 15s", "keep a A"); !strings.Contains(got, "REFUSED") {
				t.Fatalf("the command gives %q", got)
			}
			want := "a=1\n" // B outvotes A
			if do(t, s, way, "run 20s"); way != "start B" {
				want = strings.TrimPrefix(do(t, s, "keep a A", "stored A a"), "A stores ")
			}
			if got := do(t, s, "run 20s", "get a"); got != want {
				t.Errorf("a read gives %s%s", got, s.Status())
			}
		})
	}
}
