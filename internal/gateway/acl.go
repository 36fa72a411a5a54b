package gateway

import (
	"cmp"
	"encoding/xml"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// Every bucket and object has the ACL "private": the cluster's owner has full control, and nobody else has any.
const fullControlPermission = "FULL_CONTROL"

type accessControlPolicy struct {
	XMLName           xml.Name `xml:"AccessControlPolicy"`
	Owner             *owner
	AccessControlList struct {
		Grants []aclGrant `xml:"Grant"`
	}
}

type aclGrant struct {
	Grantee    aclGrantee
	Permission string
}

func (g aclGrant) isOwnersControl() bool {
	grantee := g.Grantee
	return g.Permission == fullControlPermission && grantee.ID == clusterOwner.ID &&
		grantee.URI+grantee.EmailAddress == ""
}

type aclGrantee struct {
	// The SDKs look for the prefix xsi, which encoding/xml would replace.
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	owner
	URI          string `xml:",omitempty"`
	EmailAddress string `xml:",omitempty"`
}

// checkTargetExists looks up the object of r, or its bucket if it names no key.
func (h *handler) checkTargetExists(r *request) (err error) {
	if r.key == "" {
		_, err = h.getBucket(r.ctx, r.bucket)
	} else {
		_, err = h.headObject(r)
	}
	return err
}

// headObject looks up the version that r selects, and names it in the response.
func (h *handler) headObject(r *request) (client.ObjectInfo, error) {
	object, err := h.client.HeadVersion(r.ctx, r.bucket, r.key, r.versionID)
	r.setVersionHeader(object.VersionID)
	return object, err
}

func (h *handler) getACL(r *request) error {
	if err := h.checkTargetExists(r); err != nil {
		return err
	}
	policy := accessControlPolicy{Owner: clusterOwner}
	policy.AccessControlList.Grants = []aclGrant{{Permission: fullControlPermission, Grantee: aclGrantee{
		Namespace: "http://www.w3.org/2001/XMLSchema-instance", Type: "CanonicalUser", owner: *clusterOwner,
	}}}
	return r.sendResult("AccessControlPolicy", policy)
}

// putACL accepts only the ACL that is in force. serveRequest has checked a canned one.
func (h *handler) putACL(r *request) error {
	text, err := r.readPayload(maxConfigurationDocumentBytes)
	if err == nil && (len(text) > 0 || r.Header.Get(aclHeader) == "") {
		err = checkACLDocument(text)
	}
	if err != nil {
		return err
	}
	return h.checkTargetExists(r)
}

func checkACLDocument(text []byte) error {
	var policy accessControlPolicy
	if err := decodeXML(text, &policy); err != nil {
		return err
	}
	grants := policy.AccessControlList.Grants
	if len(grants) != 1 || !grants[0].isOwnersControl() || cmp.Or(policy.Owner, clusterOwner).ID != clusterOwner.ID {
		return s3error.NotImplemented.Errorf("the only supported ACL has one grant, of %s to the owner %s",
			fullControlPermission, clusterOwner.ID)
	}
	return nil
}
