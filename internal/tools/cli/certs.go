package cli

import (
	"fmt"
	"io"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/network/security"
)

type jsonCredential struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	CA          string `json:"ca"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

func newCertsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create the CA and the certificates of nodes and clients",
		Long: `Write NAME.crt and NAME.key for each node and client, signed by the directory's CA, which is created
on first use. Keep ca.key off the nodes. Running nodes load renewed files without a restart.`,
		Example: `  wqkv certs --dir certs --node n1=10.0.0.1,n1.example.com --node n2=10.0.0.2 --client admin=admin
  wqkv certs --dir certs --node=n{3..7} --client payments=write --client prometheus=monitor
  wqkv certs --dir certs --node n1 --renew`,
		Args: cobra.NoArgs,
	}
	var options security.IssueOptions
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "certs", "`directory` of the CA and the new files")
	nodes := flags.StringArray("node", nil, "`NAME[=HOST,...]` of a node, with the hosts that curl and gRPC clients verify; repeatable")
	clients := flags.StringArray("client", nil, "`NAME=ROLE` of a client, with the role monitor, read, write or admin; repeatable")
	flags.DurationVar(&options.Validity, "validity", security.DefaultValidity, "lifetime of the node and client certificates")
	flags.BoolVar(&options.Renew, "renew", false, "replace existing certificates; a node without hosts keeps its previous ones")
	command.MarkFlagsOneRequired("node", "client")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, node := range *nodes {
			name, hosts, _ := strings.Cut(node, "=")
			options.Subjects = append(options.Subjects, security.Subject{
				Name: name, Role: security.RoleNode, Hosts: strings.FieldsFunc(hosts, func(character rune) bool { return character == ',' }),
			})
		}
		for _, assignment := range *clients {
			name, roleName, _ := strings.Cut(assignment, "=")
			role, err := security.ParseClientRole(roleName)
			if err != nil {
				return newUsageError("--client %q: %w", assignment, err)
			}
			options.Subjects = append(options.Subjects, security.Subject{Name: name, Role: role})
		}
		if err := security.CreateCertificates(options); err != nil {
			return err
		}
		var credentials []jsonCredential
		for _, subject := range options.Subjects {
			files := security.GetFiles(options.Directory, subject.Name)
			credentials = append(credentials, jsonCredential{subject.Name, subject.Role.String(), files.CA, files.Certificate, files.Key})
		}
		return printResult(command, map[string][]jsonCredential{"credentials": credentials}, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tROLE\tFLAGS")
			for _, c := range credentials {
				tlsFlags := shellescape.QuoteCommand([]string{"--tls-ca", c.CA, "--tls-cert", c.Certificate, "--tls-key", c.Key})
				fmt.Fprintf(output, "%s\t%s\t%s\n", c.Name, c.Role, escapeMessage(tlsFlags))
			}
		})
	}
	return command
}
