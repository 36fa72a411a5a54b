package protocol

// ClusterVersion selects the formats and rules that all nodes of a cluster follow (R18). It is logged and never falls.
// A peer that reports no version supports only ClusterVersion0.
type ClusterVersion uint32

const (
	// ClusterVersion0 is the behaviour of the first release.
	ClusterVersion0 ClusterVersion = 0
	// ClusterVersion1 adds formats and commands that the first release refuses.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 corrects rules of ClusterVersion1, which remains the behaviour of the second release.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is the behaviour of the fourth release, which adds cells, stripes, Object Lock and notifications.
	ClusterVersion3 ClusterVersion = 3
	// MinServingClusterVersion is the lowest version at which a cluster serves clients. Below it, nodes only open the
	// stored data and wait for the raise.
	MinServingClusterVersion = ClusterVersion2
	// SupportedClusterVersion is the highest version that this program supports.
	SupportedClusterVersion = ClusterVersion3
)

// CheckSupportedVersion returns an error with Code_UNSUPPORTED_VERSION if supportedVersion is below clusterVersion.
// sender says in the message which program must be upgraded.
func CheckSupportedVersion(sender string, supportedVersion, clusterVersion ClusterVersion) error {
	if supportedVersion >= clusterVersion {
		return nil
	}
	return Errorf(Code_UNSUPPORTED_VERSION, "the cluster has version %d, but the %s supports only version %d: upgrade it",
		clusterVersion, sender, supportedVersion)
}
