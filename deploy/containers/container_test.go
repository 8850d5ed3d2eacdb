//go:build linux

// Package containers checks the files beside it against their schemas, and runs what they describe with no container engine:
// each container is a process with a root folder, a user and a network namespace of its own.
package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sh runs a script that must succeed.
func sh(t *testing.T, script string, args ...string) {
	t.Helper()
	if out, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(began) > 90*time.Second {
			t.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

// An engine runs containers of the Dockerfile's image on one network.
type engine struct {
	*testing.T
	user       string
	entrypoint []string
	// bin holds the program, and bridge is the namespace that joins the containers.
	bin, bridge, hostsFile string
	addresses              map[string]string
	made                   int
}

func newEngine(t *testing.T) *engine {
	e := &engine{T: t, bin: t.TempDir(), bridge: fmt.Sprint("seam-", os.Getpid(), t.Name()), hostsFile: filepath.Join(t.TempDir(), "hosts"), addresses: map[string]string{}}
	build := e.readDockerfile()
	if exec.Command("unshare", "--net", "--mount", "true").Run() != nil {
		t.Skip("the files are valid, but running them needs the right to make namespaces")
	}
	sh(t, "cd ../..; "+strings.Replace(build, "bin/seam", `"$1/seam"`, 1), e.bin)
	e.addNamespace(e.bridge)
	sh(t, `ip -n $1 link add name br0 up type bridge; touch $2`, e.bridge, e.hostsFile)
	return e
}

// readDockerfile returns the command that builds the program.
func (e *engine) readDockerfile() (build string) {
	f, err := os.Open("../../Dockerfile")
	must(e.T, err)
	defer f.Close()
	parsed, err := parser.Parse(f)
	must(e.T, err)
	stages, _, err := instructions.Parse(parsed.AST, nil)
	must(e.T, err)
	for _, stage := range stages {
		for _, command := range stage.Commands {
			switch c := command.(type) {
			case *instructions.RunCommand:
				if stage.Name == "build" {
					build = c.CmdLine[0]
				}
			case *instructions.UserCommand:
				e.user = c.User
			case *instructions.EntrypointCommand:
				e.entrypoint = c.CmdLine
			}
		}
	}
	return build
}

func (e *engine) addNamespace(name string) {
	sh(e.T, `ip netns add $1; ip -n $1 link set lo up`, name)
	e.Cleanup(func() { sh(e.T, `ip netns delete $1`, name) })
}

// tmpfs returns a folder in memory.
func (e *engine) tmpfs(options string) string {
	dir := e.TempDir()
	sh(e.T, `mount -t tmpfs -o $1 tmpfs $2`, options, dir)
	e.Cleanup(func() { sh(e.T, `umount -l $1`, dir) })
	return dir
}

// A sandbox is the network and the volumes of a container, or of a pod's.
type sandbox struct {
	e             *engine
	namespace, ip string
	// mounts has pairs of a path outside and a path inside.
	mounts, env []string
	process     *exec.Cmd
}

// newSandbox gives a name a new address.
func (e *engine) newSandbox(name string) *sandbox {
	e.made++
	s := &sandbox{e: e, namespace: fmt.Sprint(e.bridge, e.made), ip: fmt.Sprint("10.74.0.", e.made), mounts: []string{e.hostsFile, "/etc/hosts"}}
	e.addNamespace(s.namespace)
	sh(e.T, `ip -n $1 link add v$3 up master br0 type veth peer eth0 netns $2; ip -n $2 addr add $4/24 dev eth0; ip -n $2 link set eth0 up`,
		e.bridge, s.namespace, fmt.Sprint(e.made), s.ip)
	e.addresses[name] = s.ip
	var hosts []byte
	for name, ip := range e.addresses {
		hosts = fmt.Appendln(hosts, ip, name)
	}
	must(e.T, os.WriteFile(e.hostsFile, hosts, 0o644))
	return s
}

// enter makes a read-only root folder with an empty /dev/shm, mounts pairs of paths up to "--", and runs the rest in it.
const enter = `root=$1 user=$2; shift 2
mount -t tmpfs -o mode=0755 tmpfs $root; cd $root
mkdir -p usr proc etc dev/shm; cp -P /bin /lib* .; echo 'hosts: files' >etc/nsswitch.conf
mount -o bind,ro /usr usr; mount -t proc proc proc; mount -t tmpfs tmpfs dev/shm
while [ $1 != -- ]; do
	if [ -d $1 ]; then mkdir -p .$2; else touch .$2; fi
	mount --bind $1 .$2; shift 2
done
shift; mount -o remount,ro $root; exec /usr/sbin/chroot --userspec=$user . "$@"`

func (s *sandbox) command(user string, args ...string) *exec.Cmd {
	cmd := exec.Command("ip", slices.Concat([]string{"netns", "exec", s.namespace, "sh", "-ec", enter, "sh", s.e.TempDir(), user, s.e.bin, "/usr/local/bin"}, s.mounts, []string{"--"}, args)...)
	cmd.Env = append([]string{"PATH=/usr/local/bin:/usr/bin"}, s.env...)
	return cmd
}

// start runs the image's entrypoint.
func (s *sandbox) start(user string, args []string) {
	s.process = s.command(user, slices.Concat(s.e.entrypoint, args)...)
	s.process.Stderr = s.e.Output()
	must(s.e.T, s.process.Start())
	s.e.Cleanup(func() { s.process.Process.Kill(); s.process.Wait() })
}

// remove ends the container, and takes its address away.
func (s *sandbox) remove(signal syscall.Signal) {
	must(s.e.T, s.process.Process.Signal(signal))
	if err := s.process.Wait(); signal == syscall.SIGTERM {
		must(s.e.T, err)
	}
	sh(s.e.T, `ip -n $1 link delete eth0`, s.namespace)
}

// seam runs a client's command in the sandbox, and requires some words of its output.
func (s *sandbox) seam(want string, args ...string) error {
	if out, err := s.command(s.e.user, append([]string{"seam"}, args...)...).CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
		return fmt.Errorf("seam %s: want %q, got %v: %s", args, want, err, out)
	}
	return nil
}

// count adds one to a counter exactly once, and requires a total.
func (s *sandbox) count(total int) {
	s.e.Helper()
	eventually(s.e.T, fmt.Sprint("a total of ", total), func() error {
		return s.seam(fmt.Sprintln(total), "add", "counter", "1", "--request-id", fmt.Sprint(total))
	})
}
