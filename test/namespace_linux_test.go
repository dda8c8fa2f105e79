package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"bunting.example/wqkv/test/harness"
)

// networkNamespace has no interface but its loopback and those that the test adds.
type networkNamespace struct {
	t *testing.T
	// holderID is the process that keeps the namespace.
	holderID string
	// host is the address of the interface "side", if the namespace has one.
	host string
}

func createNetworkNamespace(t *testing.T) networkNamespace {
	holder := exec.CommandContext(t.Context(), "sleep", "1h")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := holder.Start(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("cannot create a network namespace: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = holder.Wait() }) // the test's context has killed it
	return networkNamespace{t: t, holderID: strconv.Itoa(holder.Process.Pid)}
}

func (n networkNamespace) wrapCommand(command ...string) []string {
	return append([]string{"nsenter", "--net", "--target", n.holderID}, command...)
}

func (n networkNamespace) runScript(script string) {
	command := n.wrapCommand("sh", "-ec", script)
	if output, err := exec.CommandContext(n.t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		n.t.Fatalf("%q failed with %v: %s", script, err, output)
	}
}

func (n networkNamespace) startProcess(command ...string) *exec.Cmd {
	command = n.wrapCommand(command...)
	process := exec.CommandContext(n.t.Context(), command[0], command[1:]...)
	requireNoError(n.t, process.Start())
	n.t.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it
	return process
}

// createLinkedNamespaces returns two namespaces whose interfaces named "side" are connected.
func createLinkedNamespaces(t *testing.T) (first, second networkNamespace) {
	first, second = createNetworkNamespace(t), createNetworkNamespace(t)
	first.host = "10.0.0.1"
	second.host = "10.0.0.2"
	first.runScript("ip link add side type veth peer name side netns " + second.holderID)
	for _, side := range []networkNamespace{first, second} {
		// With gso_max_segs 1, a filter sees each packet with its size on the wire.
		side.runScript("ip link set lo up; ip address add " + side.host + "/24 dev side; ip link set side gso_max_segs 1 up")
	}
	return first, second
}

func (n networkNamespace) getNodeAddress(index int) string {
	return fmt.Sprintf("%s:%d", n.host, 7400+index)
}

// startNode starts a node whose name is n1 for index 0, and whose files are in directory.
func (n networkNamespace) startNode(directory string, index int, arguments ...string) *exec.Cmd {
	name := fmt.Sprint("n", index+1)
	return n.startProcess(slices.Concat([]string{binaryPath, "server", "--name", name, "--listen", n.getNodeAddress(index), "--insecure", "--allow-volatile-storage",
		"--data-dir", filepath.Join(directory, name), "--runtime-dir", directory}, harness.ServerArguments, arguments)...)
}
