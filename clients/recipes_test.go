//go:build clients

package clients

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// A manual runs one language's recipes for holds, as docs/clients.md prints them.
type manual struct {
	cluster
	language      string
	hold, sweeper string
}

func eachManual(t *testing.T, test func(m manual)) {
	page, err := os.ReadFile("../docs/clients.md")
	must(t, err)
	_, section, _ := strings.Cut(string(page), "## Holds")
	for language, fence := range map[string]string{"node": "ts", "python": "python"} {
		blocks := regexp.MustCompile("(?s)```"+fence+"\n(.*?)```").FindAllStringSubmatch(section, 2)
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(manual{start(t, 1), language, blocks[0][1], blocks[1][1]})
		})
	}
}

func (m manual) run(made int64, recipe string) (said string, _ error) {
	args := []string{"-c", fmt.Sprintf("import logging\nfrom connect import connect\nfrom seamkv import *\nseam, made = connect(Client), %d\n%s", made, recipe)}
	if m.language == "node" {
		args = []string{"-e", fmt.Sprintf(`const { Hold, DeclinedError } = require("seamkv"), seam = require("./connect").connect(), made = %dn;
			(async () => { %s })().finally(() => seam.close());`, made, recipe)}
	}
	out, err := m.program(m.t, m.Endpoints(), m.language, args...).CombinedOutput()
	return string(out), err
}

func (m manual) ok(made int64, recipe string) string {
	m.t.Helper()
	said, err := m.run(made, recipe)
	if err != nil {
		m.t.Fatalf("%s\n%v: %s", recipe, err, said)
	}
	return said
}

func (m manual) requireBooks(want string) {
	m.t.Helper()
	got, err := m.Run(m.t.Context(), "scan", "", "")
	if must(m.t, err); strings.TrimSpace(string(got)) != want {
		m.t.Errorf("the books are\n%s\nand not\n%s", got, want)
	}
}

func TestTheManualsHoldHoldsOnce(t *testing.T) {
	eachManual(t, func(m manual) {
		m.seam("put", "alice", "500")
		m.seam("put", "shop", "0")
		made, lines := time.Now().UnixNano(), strings.SplitAfter(m.hold, "\n")
		for _, cut := range []int{2, 3} { // as if it were killed after the authorization, and after the capture
			m.ok(made, strings.Join(lines[:cut], ""))
		}
		m.ok(made, m.hold)
		m.ok(made, m.hold)
		if said, _ := m.run(time.Now().UnixNano(), m.hold); !strings.Contains(said, "REQUEST_ID_REUSED") {
			m.t.Errorf("with another expiry it says %s", said)
		}
		m.requireBooks("alice\t470\ncapture/7\t30\nshop\t30")
	})
}

func TestTheManualsSweeperRefundsEveryPayerOrNamesTheHold(t *testing.T) {
	eachManual(t, func(m manual) {
		const due = "hold/1500000000000000000/"
		m.seam("put", "acct/wide", "100000000000000000000")
		m.seam("put", due+"1/gone", "7")
		m.seam("put", due+"2/acct/wide", "5")
		for range 2 {
			if said := m.ok(0, m.sweeper); !strings.Contains(said, "cannot release "+due+"1/gone") {
				m.t.Errorf("the sweeper says %q", said)
			}
		}
		m.requireBooks("acct/wide\t100000000000000000005\n" + due + "1/gone\t7")
	})
}
