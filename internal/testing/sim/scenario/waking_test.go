package scenario

import "testing"

// Status calls a range unavailable if its leader counts a caller that it has sent away.
func TestLeaderThatWakesDoesNotCallItsRangeUnavailable(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "put a 1", "run 3s", "hold late ^[BC]>A", "begin W on A put a 2", "begin X on A get a", "run 20ms")
	do(t, s, "pause P A", "run 30s", "release P", "run 150ms", "answered W", "answered X")
	if counted := s.Nodes[0].Store().Replicas()[0].Timeouts; counted != 0 {
		t.Errorf("it has counted %d callers", counted)
	}
}
