package setting

import "github.com/zalvora/zalstore/internal/protocol"

// ClusterID is a flag value in the form that 'zalstore status' prints.
type ClusterID protocol.ClusterID

func (id *ClusterID) Set(text string) error {
	value, err := protocol.ParseClusterID(text)
	if err != nil {
		return err
	}
	*id = ClusterID(value)
	return nil
}

func (id *ClusterID) String() string {
	if *id == 0 {
		return ""
	}
	return protocol.FormatClusterID(protocol.ClusterID(*id))
}

func (*ClusterID) Type() string { return "id" }
