package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

// keyImportPlan is the preview and the result of 'key import'.
type keyImportPlan struct {
	Imported       []accessKeyResult `json:"imported"`
	UnchangedCount int               `json:"unchanged_count"`
	// OnlyInDestination includes the keys that the source has revoked since an earlier import.
	OnlyInDestination []accessKeyResult `json:"only_in_destination"`

	missingKeys []client.AccessKey
}

func newKeyImportCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "import [ACCESS_KEY_ID...]",
		Short: "Copy access keys from another cluster",
		Long: `Copies the named access keys, or all, with their secrets and grants, so that this
cluster accepts the same requests as the other. A repetition adds only new keys.
A revocation is not copied: run 'zalstore key revoke' in both clusters.`,
		Example: "  zalstore key import --from-cluster site-a/cluster.json --cluster site-b/cluster.json",
	}
	var source clusterFlags
	command.Flags().StringVar(&source.manifestPath, "from-cluster", "", "cluster manifest `file` of the source (required)")
	cobra.CheckErr(command.MarkFlagRequired("from-cluster"))
	confirmation := console.AddYesFlag(command, output)
	command.RunE = cluster.withStore(func(ctx context.Context, destination *client.Client, ids []string) error {
		if source.manifestPath == "" {
			return newUsageError("--from-cluster is empty")
		}
		return source.withStore(func(ctx context.Context, source *client.Client, _ []string) error {
			sourceKeys, err := source.ListAccessKeys(ctx)
			if err != nil {
				return fmt.Errorf("list the access keys of --from-cluster: %w", err)
			}
			destinationKeys, err := destination.ListAccessKeys(ctx)
			if err != nil {
				return err
			}
			plan, err := planKeyImport(sourceKeys, destinationKeys, ids)
			if err != nil {
				return err
			}
			return plan.run(ctx, destination, confirmation, output)
		})(command, nil)
	})
	return command
}

// planKeyImport selects all of sourceKeys if ids is empty.
func planKeyImport(sourceKeys, destinationKeys []client.AccessKey, ids []string) (*keyImportPlan, error) {
	plan := &keyImportPlan{Imported: []accessKeyResult{}, OnlyInDestination: []accessKeyResult{}}
	sourceKeysByID, destinationKeysByID := indexKeysByID(sourceKeys), indexKeysByID(destinationKeys)
	selectedIDs := make([]string, len(ids))
	for index, id := range ids {
		selectedIDs[index] = strings.ToUpper(strings.TrimSpace(id))
		if _, exists := sourceKeysByID[selectedIDs[index]]; !exists {
			return nil, fmt.Errorf("%w: no key of --from-cluster has the ID %q", client.ErrAccessKeyNotFound, id)
		}
	}
	for _, key := range sourceKeys {
		switch existing, exists := destinationKeysByID[key.ID]; {
		case len(ids) > 0 && !slices.Contains(selectedIDs, key.ID):
		case !exists:
			plan.missingKeys, plan.Imported = append(plan.missingKeys, key), append(plan.Imported, newAccessKeyResult(key))
		case existing.HasSameAccess(key):
			plan.UnchangedCount++
		default:
			return nil, fmt.Errorf("access key %s has another secret or other grants in this cluster; nothing was imported",
				key.ID)
		}
	}
	for _, key := range destinationKeys {
		if _, exists := sourceKeysByID[key.ID]; !exists {
			plan.OnlyInDestination = append(plan.OnlyInDestination, newAccessKeyResult(key))
		}
	}
	return plan, nil
}

func indexKeysByID(keys []client.AccessKey) map[string]client.AccessKey {
	keysByID := make(map[string]client.AccessKey, len(keys))
	for _, key := range keys {
		keysByID[key.ID] = key
	}
	return keysByID
}

func (p *keyImportPlan) run(
	ctx context.Context, destination *client.Client, confirmation *console.Confirmation, output *console.Printer,
) error {
	keyCount := english.Plural(len(p.missingKeys), "access key", "")
	if len(p.missingKeys) > 0 {
		if err := confirmation.ConfirmPreview(ctx, p, "This imports "+keyCount+":"+formatKeyLines(p.Imported)); err != nil {
			return err
		}
	}
	if err := p.importMissingKeys(ctx, destination); err != nil {
		return err
	}
	summary := fmt.Sprintf("Imported %s; %d already existed", keyCount, p.UnchangedCount)
	if len(p.OnlyInDestination) > 0 {
		summary += "\nThe source lacks these keys. Revoke those that it has revoked:" + formatKeyLines(p.OnlyInDestination)
	}
	return output.PrintLine(p, "%s", summary)
}

// importMissingKeys continues past a refused key, which would otherwise block the later ones in every repetition.
func (p *keyImportPlan) importMissingKeys(ctx context.Context, destination *client.Client) error {
	var errs []error
	importedCount := 0
	for _, key := range p.missingKeys {
		err := destination.ImportAccessKey(ctx, key)
		if err == nil {
			importedCount++
			continue
		}
		errs = append(errs, fmt.Errorf("import access key %s: %w", key.ID, err))
		if !errors.Is(err, client.ErrInvalidArgument) {
			break
		}
	}
	if len(errs) == 0 {
		return nil
	}
	return fmt.Errorf("imported %d of %s: %w", importedCount, english.Plural(len(p.missingKeys), "access key", ""),
		errors.Join(errs...))
}

func formatKeyLines(keys []accessKeyResult) string {
	var lines strings.Builder
	for _, key := range keys {
		lines.WriteString("\n  " + key.format())
	}
	return lines.String()
}
