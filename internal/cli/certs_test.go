package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/clientlogic/txn"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestEveryPrefixCoversTheRequestIDsThatClientsMakeUp(t *testing.T) {
	dir := t.TempDir()
	if err := certs.Generate(dir, nil); err != nil {
		t.Fatal(err)
	}
	for size, want := range map[int]int{223: 0, 224: exitInvalid} {
		prefix := strings.Repeat("p", size)
		code := Main([]string{"certs", "issue", "app", "--dir", dir, "--out", t.TempDir(), "--prefix", prefix}, io.Discard, io.Discard)
		if covers := strings.HasPrefix(string(txn.SpillID([]byte(prefix+"key"), []byte("id"))), prefix); code != want || covers != (code == 0) {
			t.Errorf("with a prefix of %d bytes, the exit code is %d, and it covers the ID: %v", size, code, covers)
		}
	}
}
