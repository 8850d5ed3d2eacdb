package main

import (
	"net"
	"os/exec"
	"strings"
	"testing"
)

// Seam's etcd API is tested against a model of etcd. This sends the same random requests
// to etcd itself, so that Seam's answers are known to be etcd's. It is in this module
// because only this one depends on etcd's server.
func TestEtcdAgreesWithTheModelOfIt(t *testing.T) {
	program, err := exec.Command("go", "tool", "-n", "go.etcd.io/etcd/server/v3").Output()
	if err != nil {
		t.Fatal(err)
	}
	addr, peer := freeAddr(t), "http://"+freeAddr(t)
	server := exec.Command(strings.TrimSpace(string(program)), "--data-dir", t.TempDir(), "--unsafe-no-fsync",
		"--listen-client-urls", "http://"+addr, "--advertise-client-urls", "http://"+addr,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	if err := await(t.Context(), nil, addr, "/readyz"); err != nil {
		t.Fatal(err)
	}
	test := exec.Command("go", "test", "-count=1", "./internal/serve/etcdapi", "-run", "TestAgainstModel", "-etcd", addr)
	test.Dir = ".."
	if out, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func freeAddr(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}
