// This test saved shelved.gob.zst. It builds only within commit a7c05e38, the last that wrote copies:
//
//	out=$PWD/internal/storage/raftlog/testdata old=$(mktemp -d)
//	git archive a7c05e38 | tar -x -C $old && cd $old/internal/storage/raftlog
//	cp $out/generate_test.go . && go test -run Generate && zstd -19 <shelved.gob >$out/shelved.gob.zst
package raftlog

import (
	"encoding/gob"
	"fmt"
	"os"
	"testing"
)

func TestGenerate(t *testing.T) {
	images := map[string]image{}
	for _, history := range [][]int{
		{100, 100, 100, 5000, 9000}, {100, 9000, upkeep, 3000, 100}, {100, unshelved, 3000}, {5000, 100, 3000, 100},
		{100, 100, upkeep, 100, 5000}, {100, 100, 100, unshelved}, {100, 100, unshelved, 100}, {100, 100, 100, restart},
		{100, 100, restart, 100, upkeep, 100, 100}, {100, 100, 9000, 100}, {100, 100, 9000, upkeep},
		{upkeep, restart, upkeep, 100, 100}, {100, 3000, upkeep, 100, 5000}, {100, 3000, 9000, 5000, 9000},
	} {
		for i := range history {
			images[fmt.Sprint(history[:i+1])] = newCopying(t, history[:i+1]...).image()
		}
	}
	f, err := os.Create("shelved.gob")
	must(t, err)
	must(t, gob.NewEncoder(f).Encode(images))
	must(t, f.Close())
}
