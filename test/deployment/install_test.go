//go:build deployment

package deployment

import (
	"debug/elf"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

// requirePhotoRoundTrip creates a bucket and an access key with command, and uses them at the S3 endpoint.
func requirePhotoRoundTrip(t *testing.T, command testcluster.Command, endpoint string) {
	t.Helper()
	command.MustRun(t, "status", "--wait", testcluster.WaitTimeout.String())
	command.MustRun(t, "bucket", "create", "photos")
	access := manifest.S3{Endpoints: []string{endpoint}, Region: "us-east-1"}
	_, err := fmt.Sscanf(command.MustRun(t, "key", "create", "uploader", "--read-write", "photos"),
		"AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", &access.AccessKeyID, &access.SecretAccessKey)
	require.NoError(t, err)

	gateway, expected := testcluster.NewS3Client(access), testcluster.GenerateContent(400_000)
	require.NoError(t, gateway.PutBytes(t.Context(), "photos", "cat.jpg", expected))
	actual, err := gateway.GetBytes(t.Context(), "photos", "cat.jpg")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	command.MustRun(t, "fsck", "--deep")
}

func findInFile(t *testing.T, path, linePattern string) (values []string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?m)^"+linePattern+"$").FindAllStringSubmatch(string(content), -1) {
		values = append(values, match[1])
	}
	require.NotEmpty(t, values, "%s has no line %s", path, linePattern)
	return values
}

// startUnit runs a unit's command with its environment, as systemd would if root were the root directory.
func startUnit(t *testing.T, root, unitPath, instance string, overrides ...string) {
	t.Helper()
	relocate := strings.NewReplacer("%i", instance, "/etc/", root+"/etc/", "/usr/", root+"/usr/", "/var/",
		root+"/var/").Replace
	var variables []string
	environmentFile := relocate(findInFile(t, unitPath, "EnvironmentFile=(.*)")[0])
	for _, variable := range append(findInFile(t, unitPath, "Environment=(.*)"),
		findInFile(t, environmentFile, "(ZALSTORE_.*)")...) {
		variables = append(variables, relocate(variable))
	}
	logFile := filepath.Join(root, filepath.Base(environmentFile)+".log")
	argv := strings.Fields(relocate(findInFile(t, unitPath, "ExecStart=(.*)")[0]))
	process, err := devcluster.StartProcess(argv, logFile, append(variables, overrides...)...)
	require.NoError(t, err)
	t.Cleanup(func() {
		status := process.Stop(testcluster.WaitTimeout)
		if t.Failed() || !status.Success() {
			testcluster.PrintLog(t, logFile)
		}
		require.True(t, status.Success(), "%v ended with %v", argv, status)
	})
}

// installRole returns the root directory of a machine that has the files which the instructions of init list for role.
func installRole(t *testing.T, operatorRoot, instructions, role string, expectedSecrets ...string) (root string) {
	t.Helper()
	match := regexp.MustCompile(`(?m)^  ` + role + `: +(.*)$`).FindStringSubmatch(instructions)
	require.NotNil(t, match, instructions)
	root = t.TempDir()
	require.NoError(t, os.Symlink(operatorRoot+"/usr", root+"/usr"))
	runTool(t, "sh", "-c", `cd "$0"/etc/zalstore && install -m 600 -D -t "$1"/etc/zalstore `+match[1], operatorRoot, root)
	secrets := runTool(t, "sh", "-c", `ls "$0"/etc/zalstore | grep -E '[.](secret|key)$'`, root)
	require.Equal(t, expectedSecrets, strings.Fields(secrets))
	return root
}

// verifyUnit runs systemd's own check on a copy of the unit that names the installed executable.
func verifyUnit(t *testing.T, root, unitPath string) {
	t.Helper()
	content, err := os.ReadFile(unitPath)
	require.NoError(t, err)
	copyPath := filepath.Join(t.TempDir(), filepath.Base(unitPath))
	require.NoError(t, os.WriteFile(copyPath, []byte(strings.ReplaceAll(string(content), "/usr/", root+"/usr/")), 0o644))
	result := testcluster.Command{Executable: "systemd-analyze"}.Run(t, "verify", copyPath)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stderr, "zalstore")
}

func requireWorkingLinks(t *testing.T, directory string) {
	t.Helper()
	linkPattern, linkCount := regexp.MustCompile(`\]\(([^):#]+)[)#]`), 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		page, err := os.ReadFile(path)
		for _, match := range linkPattern.FindAllStringSubmatch(string(page), -1) {
			linkCount++
			_, err := os.Stat(filepath.Join(filepath.Dir(path), match[1]))
			assert.NoError(t, err, "link in %s", path)
		}
		return err
	}))
	require.Positive(t, linkCount)
}

func TestReleaseArchiveRunsInitializedCluster(t *testing.T) {
	t.Parallel()
	root, unpacked := t.TempDir(), t.TempDir()
	archive := runTool(t, filepath.Join(testcluster.GetModuleRoot(t), "scripts", "build-release"), t.TempDir(),
		"linux/"+runtime.GOARCH)
	runTool(t, "tar", "-xzf", strings.TrimSpace(archive), "-C", unpacked, "--strip-components=1")
	executable := filepath.Join(root, "usr/local/bin/zalstore")
	runTool(t, "install", "-D", filepath.Join(unpacked, "zalstore"), executable)

	requireWorkingLinks(t, unpacked)
	binary, err := elf.Open(executable)
	require.NoError(t, err)
	defer binary.Close()
	require.Nil(t, binary.Section(".interp"), "binary is linked dynamically")
	require.FileExists(t, filepath.Join(unpacked, "prometheus", "zalstore.rules.yml"))
	require.Contains(t, runTool(t, "bash", "-c", `source "$0"/completions/zalstore.bash && complete -p zalstore`,
		unpacked), "zalstore")
	require.Contains(t, runTool(t, executable, "__complete", "volume", "dr"), "drain")

	port := testcluster.ReservePorts(t, 7*devcluster.PortsPerNode)
	var addresses []string
	for index := range 7 {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port+index*devcluster.PortsPerNode))
	}
	instructions := runTool(t, executable, "init", "--dir", root+"/etc/zalstore", "--coordinator-addresses",
		strings.Join(addresses[:3], ", "))
	coordinatorRoot := installRole(t, root, instructions, "coordinator", "coordinator.secret", "root.key")
	volumeRoot := installRole(t, root, instructions, "volume", "volume.secret")
	gatewayRoot := installRole(t, root, instructions, "gateway", "client.secret")
	unitPrefix := filepath.Join(unpacked, "systemd", "zalstore-")
	for _, unit := range []string{"coordinator@", "volume@", "gateway", "backup"} {
		verifyUnit(t, root, unitPrefix+unit+".service")
	}
	for index := range 3 {
		startUnit(t, coordinatorRoot, unitPrefix+"coordinator@.service", fmt.Sprint(index+1))
		startUnit(t, volumeRoot, unitPrefix+"volume@.service", "example", "ZALSTORE_LISTEN="+addresses[3+index],
			fmt.Sprint("ZALSTORE_DATA_DIR=", root, "/mnt/ssd", index), fmt.Sprint("ZALSTORE_FAILURE_DOMAIN=rack-", index))
	}
	startUnit(t, gatewayRoot, unitPrefix+"gateway.service", "", "ZALSTORE_LISTEN="+addresses[6])

	requirePhotoRoundTrip(t, testcluster.Command{
		Executable: executable, Directory: root, Environment: []string{"ZALSTORE_CLUSTER=etc/zalstore/cluster.json"},
	}, "http://"+addresses[6])

	// Another cluster's manifest has the same secret, and addresses that lead to this cluster.
	runTool(t, executable, "init", "--dir", root+"/other", "--coordinator-addresses", strings.Join(addresses[:3], ","))
	result := testcluster.Command{Executable: executable, Directory: root}.Run(t,
		"ls", "--cluster", "other/cluster.json", "--secret-file", "etc/zalstore/cluster.secret")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "has the deployment_id")
}

func TestGoInstallFromClone(t *testing.T) {
	t.Parallel()
	clone, binaryDirectory := filepath.Join(t.TempDir(), "clone"), t.TempDir()
	runTool(t, "git", "clone", "--quiet", "--depth=1", "file://"+testcluster.GetModuleRoot(t), clone)
	goCommand := testcluster.Command{
		Executable: "go", Directory: clone, Environment: []string{"GOBIN=" + binaryDirectory}, Timeout: buildTimeout,
	}
	goCommand.MustRun(t, "install", "-buildvcs=true", "./cmd/zalstore")
	require.NoError(t, os.RemoveAll(clone))

	cluster := testcluster.Start(t, testcluster.Options{Executable: filepath.Join(binaryDirectory, "zalstore")})
	require.Regexp(t, `^zalstore v\d`, cluster.MustRun("version"))
	requirePhotoRoundTrip(t, cluster.NewCommand(), cluster.Manifest.S3.Endpoints[0])
}
