package test

// These helpers run the pods of deploy/kubernetes.yaml without Kubernetes. A pod has its own network and mount namespaces, a new
// IP address, a read-only root with nothing but the image's binary, and the manifest's user, variables, arguments and volumes.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"bunting.example/wqkv/test/harness"
)

type podProbe struct {
	HTTPGet struct{ Path string } `yaml:"httpGet"`
}

type podSpec struct {
	SecurityContext struct {
		User    int `yaml:"runAsUser"`
		FSGroup int `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers []struct {
		Args []string
		Env  []struct {
			Name, Value string
			ValueFrom   struct {
				FieldRef struct {
					FieldPath string `yaml:"fieldPath"`
				} `yaml:"fieldRef"`
			} `yaml:"valueFrom"`
		}
		VolumeMounts []struct {
			Name      string
			MountPath string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
		StartupProbe   podProbe `yaml:"startupProbe"`
		ReadinessProbe podProbe `yaml:"readinessProbe"`
	}
}

// podCluster stands for the kubelets, the pod network and its DNS.
type podCluster struct {
	*testCluster
	spec podSpec
	// network has the bridge, and makes the probes.
	network networkNamespace
	// pods is indexed by ordinal. A deleted pod is nil.
	pods         [16]*pod
	createdCount int
}

type pod struct {
	name, zone, address, root string
	namespace                 networkNamespace
	holder, container         *exec.Cmd
}

func (c *podCluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.directory}, elements...)...)
}

func newPodCluster(t *testing.T) *podCluster {
	requirePrograms(t, "nsenter", "chroot", "ip", "curl")
	base, _ := prepareCluster(t, 0, 0)
	c := &podCluster{testCluster: base, network: createNetworkNamespace(t)}
	c.network.runScript("ip link set lo up; ip link add pods type bridge; ip address add 10.0.0.1/24 dev pods; ip link set pods up")
	for _, name := range []string{"config", "tls"} {
		requireNoError(t, os.Mkdir(c.getPath(name), 0o755))
	}
	c.loadManifest()
	c.buildImage()
	c.writeHosts()
	return c
}

func (c *podCluster) loadManifest() {
	content, err := os.ReadFile("../deploy/kubernetes.yaml")
	requireNoError(c.t, err)
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var object struct {
			Kind string
			Data map[string]string
			Spec struct{ Template struct{ Spec podSpec } }
		}
		if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			c.t.Fatal(err)
		}
		for name, text := range object.Data {
			requireNoError(c.t, os.WriteFile(c.getPath("config", name), []byte(text), 0o644))
		}
		if object.Kind == "StatefulSet" {
			c.spec = object.Spec.Template.Spec
		}
	}
}

// buildImage runs the build command of the Dockerfile.
func (c *podCluster) buildImage() {
	content, err := os.ReadFile("../Dockerfile")
	requireNoError(c.t, err)
	script := regexp.MustCompile(`(?m)^RUN (.*)$`).FindStringSubmatch(string(content))[1]
	build := exec.CommandContext(c.t.Context(), "sh", "-c", strings.Replace(script, "-o /wqkv", `-o "$OUTPUT"`, 1))
	build.Dir = ".."
	build.Env = append(os.Environ(), "VERSION=v0.0.0-test", "OUTPUT="+c.getPath("wqkv"))
	if output, err := build.CombinedOutput(); err != nil {
		c.t.Fatalf("the build failed with %v: %s", err, output)
	}
}

// writeHosts keeps the file's inode, which the pods have mounted. Go caches its content for 5 s, as a resolver would.
func (c *podCluster) writeHosts() {
	var hosts string
	for _, running := range c.pods {
		if running != nil {
			hosts += fmt.Sprintf("%s %s.wqkv.wqkv.svc\n", running.address, running.name)
		}
	}
	requireNoError(c.t, os.WriteFile(c.getPath("hosts"), []byte(hosts), 0o644))
}

// createPod keeps the volume of an earlier pod with the ordinal.
func (c *podCluster) createPod(ordinal int) {
	c.createdCount++
	created := &pod{
		name: fmt.Sprint("wqkv-", ordinal), zone: fmt.Sprint("zone-", ordinal%3), address: fmt.Sprint("10.0.0.", 1+c.createdCount),
		root: c.getPath(fmt.Sprint("root-", c.createdCount)),
	}
	created.holder = exec.CommandContext(c.t.Context(), "sleep", "1h")
	created.holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	requireNoError(c.t, created.holder.Start())
	c.t.Cleanup(func() { _ = created.holder.Wait() }) // the test's context or deletePod has killed it
	created.namespace = networkNamespace{t: c.t, holderID: strconv.Itoa(created.holder.Process.Pid)}
	c.network.runScript(fmt.Sprintf("ip link add pod%[1]d type veth peer name eth0 netns %[2]s; ip link set pod%[1]d master pods up", c.createdCount, created.namespace.holderID))
	created.namespace.runScript("ip link set lo up; ip address add " + created.address + "/24 dev eth0; ip link set eth0 up")

	script := fmt.Sprintf(`mkdir %[1]q; mount -t tmpfs -o mode=755 root %[1]q; cd %[1]q; mkdir etc proc dev; touch wqkv etc/hosts dev/null
		mount --bind ../wqkv wqkv; mount --bind ../hosts etc/hosts; mount --bind /dev/null dev/null; mount -t proc proc proc; mkdir -p ../%[2]s`, created.root, created.name)
	for _, mount := range c.spec.Containers[0].VolumeMounts {
		source := map[string]string{"data": "--bind ../" + created.name, "runtime": "-t tmpfs runtime", "config": "--bind ../config", "tls": "--bind ../tls"}[mount.Name]
		script += fmt.Sprintf("\nmkdir -p .%[1]s; mount %[2]s .%[1]s", mount.MountPath, source)
	}
	c.runInMountNamespace(created, script+"\nmount -o remount,ro,bind .")
	c.pods[ordinal] = created
	c.writeHosts()
	c.startContainer(ordinal)
}

func (c *podCluster) runInMountNamespace(target *pod, script string) {
	command := exec.CommandContext(c.t.Context(), "nsenter", "--mount", "--target", target.namespace.holderID, "sh", "-ec", script)
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%q failed with %v: %s", script, err, output)
	}
}

func (c *podCluster) buildContainerCommand(ctx context.Context, target *pod, arguments ...string) *exec.Cmd {
	user := fmt.Sprintf("--userspec=%d:%d", c.spec.SecurityContext.User, c.spec.SecurityContext.FSGroup)
	prefix := []string{"--net", "--mount", "--target", target.namespace.holderID, "chroot", user, target.root, "/wqkv"}
	command := exec.CommandContext(ctx, "nsenter", append(prefix, arguments...)...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "GOMAXPROCS=2"}
	fields := map[string]string{"metadata.name": target.name, "metadata.labels['topology.kubernetes.io/zone']": target.zone}
	for _, variable := range c.spec.Containers[0].Env {
		command.Env = append(command.Env, variable.Name+"="+variable.Value+fields[variable.ValueFrom.FieldRef.FieldPath])
	}
	return command
}

// startContainer first gives every file of the volumes to the fsGroup, as the policy Always does, which changes more than the manifest's.
func (c *podCluster) startContainer(ordinal int) {
	target := c.pods[ordinal]
	for _, mount := range c.spec.Containers[0].VolumeMounts {
		mode := map[bool]string{true: "g+rwX", false: "g+rX"}[mount.Name == "data" || mount.Name == "runtime"]
		c.runInMountNamespace(target, fmt.Sprintf("chgrp -R %[2]d %[1]q; chmod -R %[3]s %[1]q; find %[1]q -type d -exec chmod g+s {} +",
			target.root+mount.MountPath, c.spec.SecurityContext.FSGroup, mode))
	}
	logFile, err := os.Create(target.root + ".log")
	requireNoError(c.t, err)
	defer logFile.Close()
	// The test's own directory may be on a tmpfs, or on a small disk.
	arguments := slices.Concat(c.spec.Containers[0].Args, []string{"--allow-volatile-storage", "--min-free-disk", "1MiB"})
	container := c.buildContainerCommand(c.t.Context(), target, arguments...)
	container.Stdout, container.Stderr = logFile, logFile
	requireNoError(c.t, container.Start())
	c.t.Cleanup(func() { _ = container.Wait() }) // the test's context has killed it, or stopContainer has waited
	target.container = container
	c.waitForProbe(ordinal, c.spec.Containers[0].StartupProbe, " 200$")
}

func (c *podCluster) stopContainer(ordinal int, signal syscall.Signal) {
	container := c.pods[ordinal].container
	requireNoError(c.t, container.Process.Signal(signal))
	if err := container.Wait(); err != nil && signal != syscall.SIGKILL {
		c.t.Fatalf("the container of pod %d ended with %v", ordinal, err)
	}
}

func (c *podCluster) deletePod(ordinal int, signal syscall.Signal) {
	c.stopContainer(ordinal, signal)
	requireNoError(c.t, c.pods[ordinal].holder.Process.Kill())
	c.pods[ordinal] = nil
	c.writeHosts()
}

// waitForProbe waits until the body and the status code of the probe's response match pattern.
func (c *podCluster) waitForProbe(ordinal int, probe podProbe, pattern string) {
	c.t.Helper()
	url := "https://" + c.pods[ordinal].address + ":7400" + probe.HTTPGet.Path
	c.waitForMatches(func() string {
		return getOutput(c.t, c.network.wrapCommand("curl", "--silent", "--insecure", "--noproxy", "*", "--max-time", "5", "--write-out", " %{http_code}", url)...)
	}, pattern)
}

func (c *podCluster) waitForReadyPod(ordinal int) {
	c.t.Helper()
	c.waitForProbe(ordinal, c.spec.Containers[0].ReadinessProbe, " 200$")
}

// runInPod is `kubectl exec POD -- /wqkv`. It returns the output and the error.
func (c *podCluster) runInPod(target *pod, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*harness.ProgressTimeout)
	defer cancel()
	output, err := c.buildContainerCommand(ctx, target, arguments...).CombinedOutput()
	return string(output), err
}

// requireOutput runs a command in the first pod.
func (c *podCluster) requireOutput(expected string, arguments ...string) {
	c.t.Helper()
	if output, err := c.runInPod(c.pods[0], arguments...); !strings.Contains(output, expected) {
		c.t.Fatalf("wqkv %q ended with %v and printed:\n%s\nexpected %q", arguments, err, output, expected)
	}
}

func (c *podCluster) readLog(ordinal int) string {
	content, err := os.ReadFile(c.pods[ordinal].root + ".log")
	requireNoError(c.t, err)
	return string(content)
}
