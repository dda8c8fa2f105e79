package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// machine is the configuration of one process, and what follows from it about the others.
type machine struct {
	plan                                plan
	index, storageCount, generatorCount int
	hostFormat, zone                    string
	basePort                            int

	binary, reweightScript                               string
	certificateDirectory, dataDirectory, outputDirectory string

	tls *tls.Config
	// nodeNumbers shuffles the names, so that placement does not follow the order of the machines.
	nodeNumbers []int
}

func (m *machine) prepare() (err error) {
	m.nodeNumbers = rand.New(rand.NewPCG(1, 1)).Perm(m.storageCount * m.plan.NodesPerMachine) //nolint:gosec // all machines must agree
	if m.certificateDirectory != "" {
		m.tls, err = security.LoadClientConfig(security.GetFiles(m.certificateDirectory, "admin"))
	}
	return errors.Join(err, os.MkdirAll(m.dataDirectory, 0o755), os.MkdirAll(m.outputDirectory, 0o755))
}

// getGeneratorIndex is negative on a machine that generates no load.
func (m *machine) getGeneratorIndex() int {
	if m.generatorCount == 0 {
		return m.index
	}
	return m.index - m.storageCount
}

func (m *machine) countGenerators() int { return cmp.Or(m.generatorCount, m.storageCount) }

// getPort returns a port of a machine: its nodes have the first offsets, followed by the echo and the proxy.
func (m *machine) getPort(machineIndex, offset int) string {
	if !strings.Contains(m.hostFormat, "{}") {
		offset += machineIndex * (m.plan.NodesPerMachine + 2)
	}
	return strconv.Itoa(m.basePort + offset)
}

func (m *machine) getAddress(machineIndex, offset int) string {
	return net.JoinHostPort(strings.ReplaceAll(m.hostFormat, "{}", strconv.Itoa(machineIndex)), m.getPort(machineIndex, offset))
}

// getListenAddress binds every interface only if the other machines are on other hosts.
func (m *machine) getListenAddress(offset int) string {
	if strings.Contains(m.hostFormat, "{}") {
		return "0.0.0.0:" + m.getPort(m.index, offset)
	}
	return m.getAddress(m.index, offset)
}

func (m *machine) getEchoOffset() int  { return m.plan.NodesPerMachine }
func (m *machine) getProxyOffset() int { return m.plan.NodesPerMachine + 1 }

// getFaultGroup divides the storage machines into random sevenths.
func (m *machine) getFaultGroup(machineIndex int) int {
	return m.nodeNumbers[machineIndex*m.plan.NodesPerMachine] % 7
}

// isSelected reports whether the faults of a phase apply to this machine.
func (m *machine) isSelected(current *phase) bool {
	if current.Group != m.getFaultGroup(m.index) {
		return false
	}
	for index := range m.index {
		if current.HasSingleMachine && m.getFaultGroup(index) == current.Group {
			return false
		}
	}
	return true
}

func (m *machine) getNodeName(machineIndex, offset int) string {
	return "n" + strconv.Itoa(m.nodeNumbers[machineIndex*m.plan.NodesPerMachine+offset])
}

func (m *machine) getURL(machineIndex, offset int) string {
	if m.tls != nil {
		return "https://" + m.getAddress(machineIndex, offset)
	}
	return "http://" + m.getAddress(machineIndex, offset)
}

// listEndpoints returns nodes that differ between machines, so that their map requests spread.
func (m *machine) listEndpoints() []string {
	return []string{m.getURL(m.index%m.storageCount, 0), m.getURL((m.index+1)%m.storageCount, 0)}
}

func (m *machine) newRouter() *router.Router {
	return router.New(router.Config{Endpoints: m.listEndpoints(), Dialer: transport.Dialer{TLS: m.tls}})
}

// buildCommand returns a wqkv command that presents the certificate of identity.
func (m *machine) buildCommand(ctx context.Context, identity string, arguments ...string) *exec.Cmd {
	if m.tls != nil {
		prefix := m.certificateDirectory + "/"
		arguments = append(arguments, "--tls-ca", prefix+"ca.crt", "--tls-cert", prefix+identity+".crt", "--tls-key", prefix+identity+".key")
	}
	return exec.CommandContext(ctx, m.binary, arguments...) //nolint:gosec // the operator names the binary
}
