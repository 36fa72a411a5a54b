package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/textfile"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// signingSecretPrefix precedes the Base64 text of a secret, as in the Standard Webhooks specification.
	signingSecretPrefix = "whsec_"
	signingSecretBytes  = 32
)

func newTargetCommand() *cobra.Command {
	command := newParentCommand("target", "Define the webhooks that receive bucket notifications")
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.AddCommand(newTargetAddCommand(cluster, output), newTargetListCommand(cluster, output),
		newTargetRemoveCommand(cluster, output), newTargetTestCommand(cluster, output))
	return command
}

// targetResult is the JSON form of a target. Only 'target add' sets SigningSecret, if it has generated one.
type targetResult struct {
	Name            string   `json:"name"`
	ARN             string   `json:"arn"`
	URL             string   `json:"url"`
	Buckets         []string `json:"buckets"`
	AllowedNetworks []string `json:"allowed_networks"`
	SigningSecret   string   `json:"signing_secret,omitempty"`
}

func newTargetResult(target *protocol.NotificationTarget) targetResult {
	return targetResult{
		Name: target.Name, ARN: protocol.TargetARNPrefix + target.Name, URL: target.Url, Buckets: target.Buckets,
		AllowedNetworks: append([]string{}, target.AllowedNetworks...),
	}
}

// withHomeCell is withOperator for the cell that orders the changes of settings.
func (f *clusterFlags) withHomeCell(run func(context.Context, *operator.Client, []string) error) runFunction {
	return f.withCellList(func(ctx context.Context, cells operator.CellList, arguments []string) error {
		return run(ctx, cells[0].Client, arguments)
	})
}

func newTargetAddCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Define a webhook, and print its ARN and its signing secret",
		Long: `Define a webhook that the notification configuration of a bucket can name by its ARN.
The signing secret is printed only once. Gateways connect only to public addresses,
and to those in an --allow-network.`,
		Example: `  zalstore target add thumbnails --url https://thumbnails.example.com/events --bucket photos
  zalstore target add thumbnails --url http://10.1.2.3:8080/ --bucket photos --allow-network 10.1.0.0/16 --replace`,
		Args: expectArguments(1, 1),
	}
	target, flags := &protocol.NotificationTarget{}, command.Flags()
	flags.StringVar(&target.Url, "url", "", "http or https `URL` that receives the events (required)")
	flags.StringSliceVar(&target.Buckets, "bucket", nil,
		"comma-separated `buckets` that may send to the target; '*' for all (required)")
	flags.StringSliceVar(&target.AllowedNetworks, "allow-network", nil,
		"comma-separated `CIDR` prefixes of the non-public addresses that the URL may resolve to")
	secretPath := flags.String("signing-secret-file", "",
		"`file` with the signing secret, as "+signingSecretPrefix+"BASE64 (default a random one, or with --replace the old)")
	replaces := flags.Bool("replace", false, "change an existing target, and keep its undelivered events")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("url"), command.MarkFlagRequired("bucket")))
	command.RunE = cluster.withHomeCell(func(ctx context.Context, admin *operator.Client, arguments []string) (err error) {
		target.Name = arguments[0]
		trimElements(target.Buckets)
		trimElements(target.AllowedNetworks)
		result := newTargetResult(target)
		text := "TARGET_ARN=" + result.ARN
		if *secretPath != "" {
			target.Secret, err = readSigningSecret(*secretPath)
		} else if !*replaces {
			target.Secret = make([]byte, signingSecretBytes)
			_, _ = rand.Read(target.Secret) // It never fails.
			result.SigningSecret = signingSecretPrefix + base64.StdEncoding.EncodeToString(target.Secret)
			text += "\nWEBHOOK_SECRET=" + result.SigningSecret
		}
		if err = cmp.Or(err, target.Validate(), target.ValidateEndpoint()); err != nil {
			return usageError{err}
		}
		change := &protocol.SetNotificationTarget{Name: target.Name, Target: target, Replaces: *replaces}
		switch err := admin.SetTarget(ctx, change); {
		case err == nil:
			return output.PrintLine(result, "%s", text)
		case !*replaces && protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED:
			return fmt.Errorf("%w; change it with --replace, or remove it first to get a new secret", err)
		default:
			return err
		}
	})
	return command
}

func trimElements(texts []string) {
	for index, text := range texts {
		texts[index] = strings.TrimSpace(text)
	}
}

var signingSecretPattern = regexp.MustCompile(signingSecretPrefix + `([^\s"]+)`)

// readSigningSecret ignores the text around the file's one secret, so the saved output of 'target add' will do.
func readSigningSecret(path string) ([]byte, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("--signing-secret-file: %w", err)
	}
	matches := signingSecretPattern.FindAllSubmatch(content, -1)
	if len(matches) != 1 {
		return nil, fmt.Errorf("%s has %d secrets that begin with %s, expected 1", path, len(matches), signingSecretPrefix)
	}
	secret, err := base64.StdEncoding.DecodeString(string(matches[0][1]))
	if err != nil {
		return nil, fmt.Errorf("the secret in %s is not Base64 after %s: %w", path, signingSecretPrefix, err)
	}
	return secret, nil
}

func newTargetListCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the targets, without their secrets", Args: cobra.NoArgs,
	}
	command.RunE = cluster.withHomeCell(func(ctx context.Context, admin *operator.Client, _ []string) error {
		targets, err := admin.ListTargets(ctx)
		if err != nil {
			return err
		}
		results := make([]targetResult, len(targets))
		for index, target := range targets {
			results[index] = newTargetResult(target)
		}
		return output.PrintResult(results, func(table io.Writer) {
			fmt.Fprintln(table, "ARN\tURL\tBUCKETS\tALLOWED NETWORKS")
			for _, target := range results {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", target.ARN, console.QuoteIfUnprintable(target.URL),
					formatBuckets(target.Buckets), cmp.Or(strings.Join(target.AllowedNetworks, ","), "-"))
			}
		})
	})
	return command
}

// parseTargetName accepts a name or an ARN.
func parseTargetName(argument string) string {
	return strings.TrimPrefix(argument, protocol.TargetARNPrefix)
}

func newTargetRemoveCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Aliases: []string{"rm"}, Short: "Remove a target that no bucket sends to",
		Args: expectArguments(1, 1),
	}
	command.RunE = cluster.withHomeCell(func(ctx context.Context, admin *operator.Client, arguments []string) error {
		name := parseTargetName(arguments[0])
		if err := admin.SetTarget(ctx, &protocol.SetNotificationTarget{Name: name}); err != nil {
			return err
		}
		return output.PrintLine(map[string]string{"name": name}, "Removed target %s", name)
	})
	return command
}

func newTargetTestCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use: "test NAME", Short: "Have a gateway send a signed test event to a target", Args: expectArguments(1, 1),
	}
	command.RunE = cluster.withHomeCell(func(ctx context.Context, admin *operator.Client, arguments []string) error {
		name := parseTargetName(arguments[0])
		result, err := admin.TestTarget(ctx, name)
		if err != nil {
			return err
		}
		gateway := console.QuoteIfUnprintable(result.Gateway)
		if result.Error != "" {
			return fmt.Errorf("gateway %s could not deliver the test event: %s", gateway,
				console.QuoteIfUnprintable(result.Error))
		}
		return output.PrintLine(map[string]string{"name": name, "gateway": result.Gateway},
			"Target %s accepted a test event from gateway %s", name, gateway)
	})
	return command
}
