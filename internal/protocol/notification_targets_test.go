package protocol

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test only parses addresses, and opens no connection.
func TestCheckAddress(t *testing.T) {
	strict := &NotificationTarget{AllowedNetworks: []string{"10.9.0.0/16"}}
	permissive := &NotificationTarget{AllowedNetworks: []string{"0.0.0.0/0", "::/0"}}
	for texts, expected := range map[string][2]bool{
		"1.2.3.4 ::ffff:1.2.3.4 64:ff9b::1.2.3.4 2600::1 172.32.0.1 10.9.0.1 ::ffff:10.9.0.1": {true, true},

		"127.0.0.1 ::1 ::1%lo ::ffff:127.0.0.1 64:ff9b::127.0.0.1 ::127.0.0.1 2002:7f00:1::1": {false, true},
		"10.8.0.1 172.16.0.1 192.168.0.1 100.64.0.1 198.18.0.1 240.0.0.1 fd12::1 fec0::1":     {false, true},

		"169.254.0.1 ::ffff:169.254.0.1 64:ff9b::169.254.0.1 fe80::1 fe80::1%eth0":    {false, false},
		"0.0.0.0 0.0.0.1 :: ::ffff:0.0.0.0 224.0.0.1 ff02::1 ff0e::1 255.255.255.255": {false, false},
		"100.100.100.200 168.63.129.16 fd00:ec2::254 fd20:ce::254":                    {false, false},
	} {
		for text := range strings.FieldsSeq(texts) {
			address := netip.MustParseAddr(text)
			actual := [2]bool{strict.CheckAddress(address) == nil, permissive.CheckAddress(address) == nil}
			require.Equal(t, expected, actual, text)
		}
	}
}

func TestValidateEndpoint(t *testing.T) {
	for definition, expectedError := range map[string]string{
		"https://host.invalid:8443/path?token=a": "", "HTTP://10.1.2.3/ 10.1.0.0/16": "", "http://[::1]:80 ::1/128": "",
		"host.invalid/path": "malformed", "ftp://host.invalid": "malformed", "http:///path": "malformed",
		"http://host.invalid/\xff": "malformed", "http://host.invalid:65536": "port", "http://a:b@host.invalid": "password",
		"http://10.2.0.1/ 10.1.0.0/16": "not public", "http://169.254.0.1/ 169.254.0.0/16": "never allowed",
		"http://host.invalid 10.1.2.3/16": "host bits", "http://host.invalid 10.1.2.3": "CIDR",
	} {
		fields := strings.Fields(definition)
		err := (&NotificationTarget{Url: fields[0], AllowedNetworks: fields[1:]}).ValidateEndpoint()
		if expectedError == "" {
			require.NoError(t, err, definition)
		} else {
			require.ErrorContains(t, err, expectedError, definition)
		}
	}
}
