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

func TestNameThatLooksLikeAnotherIsThatOneOrRefused(t *testing.T) {
	for typed, works := range map[string]bool{"rack 1\r": true, " rack 1\u00a0": true, "\ufeffrack 1": false, "rack\t1": false, "rack 1\u200b": false} {
		for _, c := range []Config{{Machine: typed, Zone: "rack 1"}, {Machine: "rack 1", Zone: typed}} {
			c.Dir, c.Listen, c.Insecure = "d", ":0", true
			if err := c.complete(); (err == nil) != works || works && (c.Machine != "rack 1" || c.Zone != "rack 1") {
				t.Errorf("%q gave the machine %q and the zone %q: %v", typed, c.Machine, c.Zone, err)
			}
		}
	}
}
