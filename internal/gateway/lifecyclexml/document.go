// Package lifecyclexml converts between S3's lifecycle configuration and the rules of package client.
package lifecyclexml

import "encoding/xml"

const (
	statusEnabled  = "Enabled"
	statusDisabled = "Disabled"
)

// Configuration is the XML document. Its pointers tell an absent element from an empty one.
type Configuration struct {
	XMLName xml.Name `xml:"LifecycleConfiguration"`
	Rules   []rule   `xml:"Rule"`
}

type rule struct {
	ID                             string
	Prefix                         *string
	Filter                         *filter
	Status                         string
	Expiration                     *expiration
	Transition                     []transition
	NoncurrentVersionTransition    []noncurrentTransition
	NoncurrentVersionExpiration    *noncurrentExpiration
	AbortIncompleteMultipartUpload *uploadExpiration
	Unsupported                    []struct{ XMLName xml.Name } `xml:",any"`
}

// filter has at most one child.
type filter struct {
	predicates
	And *predicates
}

type predicates struct {
	Prefix                *string
	Tags                  []tag `xml:"Tag"`
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
}

type tag struct {
	Key, Value string
}

type expiration struct {
	Days                      *int64
	Date                      *string
	ExpiredObjectDeleteMarker *bool
}

type noncurrentExpiration struct {
	NoncurrentDays          int64
	NewerNoncurrentVersions int `xml:",omitempty"`
}

type transition struct {
	Days         *int64
	Date         *string
	StorageClass string
}

type noncurrentTransition struct {
	NoncurrentDays          *int64
	NewerNoncurrentVersions int `xml:",omitempty"`
	StorageClass            string
}

type uploadExpiration struct {
	DaysAfterInitiation int64
}

func (p *predicates) countElements() int {
	count := len(p.Tags)
	for _, isPresent := range []bool{p.Prefix != nil, p.ObjectSizeGreaterThan != nil, p.ObjectSizeLessThan != nil} {
		if isPresent {
			count++
		}
	}
	return count
}
