//go:build linux

package containers

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/compose-spec/compose-go/v2/cli"
)

func TestCompose(t *testing.T) {
	options, err := cli.NewProjectOptions([]string{"compose.yaml"})
	must(t, err)
	project, err := options.LoadProject(t.Context())
	must(t, err)

	e, volumes, nodes := newEngine(t), map[string]string{}, map[string]*sandbox{}
	for name, v := range project.Volumes {
		if v.DriverOpts["type"] == "tmpfs" {
			volumes[name] = e.tmpfs(v.DriverOpts["o"])
		} else { // a new volume takes its owner from the image
			volumes[name] = t.TempDir()
			sh(t, `chown $1 $2`, e.user, volumes[name])
		}
	}
	up := func(name string) {
		s, service := e.newSandbox(name), project.Services[name]
		for _, v := range service.Volumes {
			s.mounts = append(s.mounts, volumes[v.Source], v.Target)
		}
		s.env = service.Environment.ToMapping().Values()
		s.start(e.user, service.Command)
		nodes[name] = s
	}
	for name := range project.Services {
		up(name)
	}
	shell := nodes["seam1"]
	must(t, shell.seam("", "init"))
	shell.count(1)
	eventually(t, "three replicas", func() error { return shell.seam(`"under_replicated":0`, "status", "--json") })

	// The host reaches published ports, and knows none of the containers' names.
	host, published := e.newSandbox("host"), []string{}
	for name, s := range nodes {
		published = append(published, fmt.Sprint(s.ip, ":", project.Services[name].Ports[0].Target))
	}
	host.mounts, host.env = nil, []string{"SEAM_INSECURE=1", "SEAM_ENDPOINTS=" + strings.Join(published, ",")}
	host.count(2)

	// A replaced container counts at once, so one peer is enough for it.
	nodes["seam3"].remove(syscall.SIGKILL)
	nodes["seam2"].remove(syscall.SIGTERM)
	up("seam2")
	shell.count(3)
}
