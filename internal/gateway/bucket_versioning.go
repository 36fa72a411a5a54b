package gateway

import (
	"encoding/xml"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

var versioningStatuses = map[client.Versioning]string{
	client.VersioningEnabled: "Enabled", client.VersioningSuspended: "Suspended",
}

type versioningConfiguration struct {
	XMLName   xml.Name `xml:"VersioningConfiguration"`
	Status    string   `xml:",omitempty"`
	MFADelete *string  `xml:"MfaDelete"`
}

func (h *handler) getBucketVersioning(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	return r.sendResult("VersioningConfiguration",
		versioningConfiguration{Status: versioningStatuses[bucket.Versioning]})
}

func (h *handler) putBucketVersioning(r *request) error {
	var configuration versioningConfiguration
	if err := r.readXML(maxConfigurationDocumentBytes, &configuration); err != nil {
		return err
	}
	switch mfaDelete := configuration.MFADelete; {
	case mfaDelete == nil || *mfaDelete == "Disabled":
	case *mfaDelete == "Enabled":
		return s3error.NotImplemented.Errorf("MFA delete is not supported; withhold the action delete-version instead")
	default:
		return s3error.MalformedXML.Errorf("MfaDelete is %q, expected Disabled", *mfaDelete)
	}
	for versioning, status := range versioningStatuses {
		if status == configuration.Status {
			return h.client.SetVersioning(r.ctx, r.bucket, versioning)
		}
	}
	return s3error.MalformedXML.Errorf("Status is %q, expected Enabled or Suspended", configuration.Status)
}
