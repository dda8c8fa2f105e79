package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/tools/importfile"
)

// checkImportGrants refuses a file with a row that the nodes would deny, since they would do so only after writing other rows.
func checkImportGrants(command *cobra.Command, flags *clientFlags, source *importfile.Source) error {
	if flags.tlsConfig == nil {
		return nil // grants need certificates
	}
	ctx := command.Context()
	grants, err := callWithFailover(ctx, newFailoverClient(command, flags), wqkvv1connect.AdminClient.GetImportGrants, &wqkvv1.GetImportGrantsRequest{})
	// The previous release has no grants, and requires the admin role for a method that it does not know. A lower role than write is denied at its first row.
	if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodePermissionDenied {
		return nil
	} else if err != nil {
		return err
	}
	if slices.Contains(grants.ImportPrefixes, "") && slices.Contains(grants.CreateAccountPrefixes, "") {
		return nil
	}
	err = source.CheckRows(ctx, "checking grants", func(record importfile.Record) error {
		isCovered := func(prefix string) bool { return strings.HasPrefix(string(record.Key), prefix) }
		switch {
		case !slices.ContainsFunc(grants.ImportPrefixes, isCovered):
			return fmt.Errorf("the certificate has no grant of import for %.128q", record.Key)
		case record.Account != nil && !slices.ContainsFunc(grants.CreateAccountPrefixes, isCovered):
			return fmt.Errorf("the certificate has no grant of create_account for %.128q", record.Key)
		}
		return nil
	})
	if _, isDenied := errors.AsType[*importfile.LineError](err); isDenied {
		return classifiedError{err, connect.NewError(connect.CodePermissionDenied, nil)}
	}
	return err
}
