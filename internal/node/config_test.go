package node

import (
	"testing"

	"github.com/seamkv/seam/internal/net/certs"
)

func TestAdvertisedHostIsOneThatTheCertificateNames(t *testing.T) {
	const name, ip = "db1", "192.0.2.1"
	if got := chooseHost(name, ip, nil); got != ip {
		t.Errorf("with no certificate: %s", got)
	}
	for _, c := range []struct {
		named []string
		want  string
	}{{[]string{name}, name}, {[]string{ip}, ip}, {[]string{ip, name}, name}, {nil, name}} {
		dir := t.TempDir()
		if err := certs.Generate(dir, c.named); err != nil {
			t.Fatal(err)
		}
		source, err := certs.Load(dir, certs.Node)
		if err != nil {
			t.Fatal(err)
		}
		if got := chooseHost(name, ip, source); got != c.want {
			t.Errorf("with a certificate for %v: %s", c.named, got)
		}
	}
}

func TestNamesBecomeText(t *testing.T) {
	c := Config{Dir: "d", Listen: ":0", Insecure: true, Machine: "z\xfcrich", Zone: "zürich"}
	if err := c.complete(); err != nil || c.Machine != `z\xfcrich` || c.Zone != "zürich" {
		t.Errorf("machine %q, zone %q: %v", c.Machine, c.Zone, err)
	}
}
