//go:build linux

package containers

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"
)

// A kubelet runs the StatefulSet's pods in the namespace "default", each on a machine of its own.
type kubelet struct {
	*engine
	set    apps.StatefulSet
	secret string
	pods   [3]*sandbox
	// claims are the pods' volumes, and hostPaths their machines' folders in memory.
	claims, hostPaths [3]string
}

func readManifest(t *testing.T) (set apps.StatefulSet) {
	text, err := os.ReadFile("kubernetes.yaml")
	must(t, err)
	var names, clients core.Service
	var budget policy.PodDisruptionBudget
	objects := []any{&names, &clients, &budget, &set}
	for i, document := range strings.Split(string(text), "\n---\n") {
		must(t, yaml.UnmarshalStrict([]byte(document), objects[i]))
	}
	// The kubelet below starts and names pods without regard to readiness, as only these allow.
	if set.Spec.PodManagementPolicy != apps.ParallelPodManagement || set.Spec.ServiceName != names.Name || !names.Spec.PublishNotReadyAddresses {
		t.Fatal("pods would wait for each other to be ready")
	}
	return set
}

// moveToNewMachine is also what a reboot does.
func (k *kubelet) moveToNewMachine(i int) { k.hostPaths[i] = k.tmpfs("mode=0755") }

func (k *kubelet) startPod(i int) {
	spec, name := k.set.Spec.Template.Spec, fmt.Sprint(k.set.Name, "-", i)
	pod := k.newSandbox(name + "." + k.set.Spec.ServiceName + ".default.svc")
	volumes := map[string]string{k.set.Spec.VolumeClaimTemplates[0].Name: k.claims[i]}
	for _, v := range spec.Volumes {
		if v.HostPath != nil {
			volumes[v.Name] = k.hostPaths[i]
		} else if v.Secret != nil {
			volumes[v.Name] = k.secret
		}
	}
	prepare := func(c core.Container) (user string) {
		pod.mounts = pod.mounts[:2]
		for _, m := range c.VolumeMounts {
			pod.mounts = append(pod.mounts, volumes[m.Name], m.MountPath)
		}
		return fmt.Sprint(*cmp.Or(c.SecurityContext.RunAsUser, spec.SecurityContext.RunAsUser), ":", *spec.SecurityContext.RunAsGroup)
	}
	for _, c := range spec.InitContainers {
		must(k.T, pod.command(prepare(c), c.Command...).Run())
	}
	c, fields := spec.Containers[0], map[string]string{"metadata.name": name, "metadata.namespace": "default", "spec.nodeName": fmt.Sprint("machine-", i)}
	args := strings.Join(c.Args, "\n")
	for _, v := range c.Env {
		if v.ValueFrom != nil {
			v.Value = fields[v.ValueFrom.FieldRef.FieldPath]
		}
		args, pod.env = strings.ReplaceAll(args, "$("+v.Name+")", v.Value), append(pod.env, v.Name+"="+v.Value)
	}
	pod.start(prepare(c), strings.Split(args, "\n"))
	k.pods[i] = pod
}

// preStop runs a pod's hook with some words replaced, and returns its output.
func (k *kubelet) preStop(i int, replacements ...string) string {
	spec := k.set.Spec.Template.Spec
	command := slices.Clone(spec.Containers[0].Lifecycle.PreStop.Exec.Command)
	command[len(command)-1] = strings.NewReplacer(replacements...).Replace(command[len(command)-1])
	out, err := k.pods[i].command(fmt.Sprint(*spec.SecurityContext.RunAsUser, ":", *spec.SecurityContext.RunAsGroup), command...).CombinedOutput()
	must(k.T, err)
	return string(out)
}

func (k *kubelet) awaitReady(pods ...int) {
	k.Helper()
	probe := k.set.Spec.Template.Spec.Containers[0].ReadinessProbe.HTTPGet
	url := fmt.Sprintf("%s://127.0.0.1:%s%s", probe.Scheme, &probe.Port, probe.Path)
	for _, i := range pods {
		eventually(k.T, fmt.Sprint("pod ", i), func() error {
			return exec.Command("ip", "netns", "exec", k.pods[i].namespace, "curl", "--noproxy", "*", "--fail", "--insecure", url).Run()
		})
	}
}

func TestStatefulSet(t *testing.T) {
	set := readManifest(t)
	k, certs := &kubelet{engine: newEngine(t), set: set, secret: t.TempDir()}, t.TempDir()
	group := fmt.Sprint(*set.Spec.Template.Spec.SecurityContext.FSGroup)
	sh(t, `$1/seam certs --dir $2 '*.seam.default.svc' seam-clients localhost; chown -R $4 $2
		cd $3; mkdir ..data; install -m 0440 -g $4 $2/ca.crt $2/node.* ..data; ln -s ..data/* .`, k.bin, certs, k.secret, group)
	for i := range k.pods {
		k.claims[i] = t.TempDir()
		sh(t, `chgrp $1 $2; chmod 2775 $2; mkdir -m 0700 $2/lost+found`, group, k.claims[i])
		k.moveToNewMachine(i)
		k.startPod(i)
	}
	shell := k.newSandbox("shell")
	shell.mounts = append(shell.mounts, certs, "/certs")
	shell.env = []string{"SEAM_CERTS=/certs", "SEAM_ENDPOINTS=seam-0.seam.default.svc:7400"}
	must(t, shell.seam("", "init"))
	k.awaitReady(0, 1, 2)
	shell.count(1)
	eventually(t, "three replicas", func() error { return shell.seam(`"under_replicated":0`, "status", "--json") })

	t.Log("every pod moves to another machine, one at a time")
	for i, pod := range k.pods {
		if out := k.preStop(i, "sleep 5", "true"); !strings.Contains(out, "can be stopped") {
			t.Fatalf("the hook of pod %d says: %s", i, out)
		}
		pod.remove(syscall.SIGTERM)
		k.moveToNewMachine(i)
		k.startPod(i)
		k.awaitReady(i)
	}
	shell.count(2)

	t.Log("one machine is dead, and another's pod is replaced")
	k.pods[2].remove(syscall.SIGKILL)
	k.pods[1].remove(syscall.SIGKILL)
	k.startPod(1)
	k.awaitReady(0, 1)
	shell.count(3)
	if out := k.preStop(0, "sleep 5", "true", "1h", "1s"); !strings.Contains(out, "must keep running") {
		t.Fatalf("the hook of a pod that is needed says: %s", out)
	}

	t.Log("the power is cut, and all return at new addresses")
	k.pods[0].remove(syscall.SIGKILL)
	k.pods[1].remove(syscall.SIGKILL)
	for i := range k.pods {
		k.moveToNewMachine(i)
		k.startPod(i)
	}
	k.awaitReady(0, 1, 2)
	shell.count(4)
}
