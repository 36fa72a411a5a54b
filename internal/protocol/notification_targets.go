package protocol

import (
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"
)

const (
	// TargetARNPrefix precedes the name of a target in its ARN.
	TargetARNPrefix = "arn:zalstore:webhook:::"

	// The sizes of a signing secret are those of the Standard Webhooks specification.
	MinTargetSecretBytes = 24
	MaxTargetSecretBytes = 64

	maxTargetURLBytes = 2048
	maxTargetBytes    = 16 << 10
)

var targetNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateTargetName returns an error with Code_INVALID_ARGUMENT, or nil.
func ValidateTargetName(name string) error {
	if !targetNamePattern.MatchString(name) {
		return Errorf(Code_INVALID_ARGUMENT, "target name is %.80q, expected a letter or digit, "+
			"followed by up to 63 letters, digits, '_', '.' or '-'", name)
	}
	return nil
}

// PermitsBucket is false for a nil t.
func (t *NotificationTarget) PermitsBucket(bucket string) bool {
	return slices.Contains(t.GetBuckets(), bucket) || slices.Contains(t.GetBuckets(), "*")
}

// GetOrigin returns the scheme and the host of the URL, without the parts that may hold a token.
func (t *NotificationTarget) GetOrigin() string {
	parsed, err := url.Parse(t.Url)
	if err != nil {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}

// RemoveSecrets clears the signing secret, and the parts of the URL that may hold a token.
func (t *NotificationTarget) RemoveSecrets() {
	t.Secret, t.Url = nil, t.GetOrigin()
}

// Validate accepts a target without a secret. It parses neither the URL nor the networks, because the result of Apply
// must not depend on a library's version.
func (t *NotificationTarget) Validate() error {
	switch size := len(t.Secret); {
	case size != 0 && (size < MinTargetSecretBytes || size > MaxTargetSecretBytes):
		return Errorf(Code_INVALID_ARGUMENT, "signing secret has %d bytes, expected %d to %d",
			size, MinTargetSecretBytes, MaxTargetSecretBytes)
	case len(t.Url) > maxTargetURLBytes || t.SizeVT() > maxTargetBytes:
		return Errorf(Code_INVALID_ARGUMENT, "target has %d bytes and its URL %d, expected at most %d and %d",
			t.SizeVT(), len(t.Url), maxTargetBytes, maxTargetURLBytes)
	case len(t.Buckets) == 0:
		return Errorf(Code_INVALID_ARGUMENT, "target permits no bucket")
	}
	for _, bucket := range t.Buckets {
		if err := ValidateBucketName(bucket); err != nil && bucket != "*" {
			return err
		}
	}
	return ValidateTargetName(t.Name)
}

// ValidateEndpoint checks the URL and the allowed networks. Its errors do not repeat the URL, which may hold a token.
func (t *NotificationTarget) ValidateEndpoint() error {
	for _, text := range t.AllowedNetworks {
		if network, err := netip.ParsePrefix(text); err != nil || network != network.Masked() || network.Addr().Is4In6() {
			return Errorf(Code_INVALID_ARGUMENT,
				"allowed network is %.80q, expected a CIDR prefix without host bits, such as 10.1.0.0/16", text)
		}
	}
	parsed, err := url.Parse(t.Url)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" ||
		!utf8.ValidString(t.Url) {
		return Errorf(Code_INVALID_ARGUMENT, "target URL is malformed, expected http://HOST/PATH or https://HOST/PATH")
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); parsed.Port() != "" && (err != nil || port == 0) {
		return Errorf(Code_INVALID_ARGUMENT, "target URL has the port %.20s, expected 1 to 65535", parsed.Port())
	}
	if parsed.User != nil || parsed.Fragment != "" {
		return Errorf(Code_INVALID_ARGUMENT,
			"target URL has a user name, a password or a fragment; the signature authenticates the requests")
	}
	if address, err := netip.ParseAddr(parsed.Hostname()); err == nil {
		if err := t.CheckAddress(address); err != nil {
			return Errorf(Code_INVALID_ARGUMENT, "target URL: %v", err)
		}
	}
	return nil
}

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// The prefixes follow IANA's registries of special-purpose addresses.
var (
	// refusedPrefixes adds "this network", the broadcast address, and the cloud metadata services that are not link-local.
	refusedPrefixes = parsePrefixes("0.0.0.0/8", "255.255.255.255/32", "100.100.100.200/32", "168.63.129.16/32",
		"fd00:ec2::/64", "fd20:ce::254/128")
	nonPublicPrefixes = parsePrefixes("10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "172.16.0.0/12", "192.0.0.0/24",
		"192.0.2.0/24", "192.88.99.0/24", "192.168.0.0/16", "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24",
		"240.0.0.0/4", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20")
	globalIPv6Prefix = netip.MustParsePrefix("2000::/3")
	nat64Prefix      = netip.MustParsePrefix("64:ff9b::/96")
)

// CheckAddress returns an error unless a gateway may connect to address for t. It treats an IPv4-mapped or NAT64
// address as the IPv4 address that it leads to.
func (t *NotificationTarget) CheckAddress(address netip.Addr) error {
	if address = address.WithZone("").Unmap(); nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	switch {
	case !address.IsValid() || address.IsUnspecified() || address.IsLinkLocalUnicast() || address.IsMulticast() ||
		containsAddress(refusedPrefixes, address):
		return fmt.Errorf("address %v is link-local, unspecified, multicast or a metadata service, and never allowed",
			address)
	case !containsAddress(nonPublicPrefixes, address) && (address.Is4() || globalIPv6Prefix.Contains(address)):
		return nil
	}
	for _, text := range t.AllowedNetworks {
		if network, err := netip.ParsePrefix(text); err == nil && network.Contains(address) {
			return nil
		}
	}
	return fmt.Errorf("address %v is not public, and no --allow-network of the target contains it", address)
}
