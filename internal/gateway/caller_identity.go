package gateway

import (
	"encoding/xml"
	"net/http"
	"net/url"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	callerIdentityName = "GetCallerIdentity"
	// accountID stands for the cluster's one owner, where a client requires 12 digits.
	accountID = "000000000000"
)

// sendCallerIdentity answers the STS request of that name, which Terraform's bucket module always sends.
func (r *request) sendCallerIdentity(parameters url.Values) error {
	for name, values := range parameters {
		if name != "Action" && name != "Version" || len(values) > 1 {
			return s3error.ValidationError.Errorf("%s has the unexpected parameter %q", callerIdentityName, name)
		}
	}
	return r.sendXML(http.StatusOK, xml.Name{Space: stsNamespace, Local: callerIdentityName + "Response"}, struct {
		ARN       string `xml:"GetCallerIdentityResult>Arn"`
		UserID    string `xml:"GetCallerIdentityResult>UserId"`
		Account   string `xml:"GetCallerIdentityResult>Account"`
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{"arn:aws:iam::" + accountID + ":user/" + r.accessKey.ID, r.accessKey.ID, accountID, r.id})
}
