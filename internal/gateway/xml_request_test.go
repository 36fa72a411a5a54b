package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestXMLBodyThatWouldMultiplyInMemoryIsRefused(t *testing.T) {
	const start, end = "<CompleteMultipartUpload", "</CompleteMultipartUpload>"
	for name, content := range map[string]string{
		"attributes": strings.Repeat(` xmlns:a=""`, 100_000) + ">",
		"depth":      "><Part>" + strings.Repeat("<a>", 5000) + strings.Repeat("</a>", 5000) + "</Part>",
		"elements":   ">" + strings.Repeat("<Part>"+strings.Repeat("<a/>", 30)+"</Part>", 5000),
	} {
		require.ErrorContains(t, decodeXML([]byte(start+content+end), &completeRequest{}), "has more than", name)
	}
	key := strings.Repeat("=", client.MaxKeyBytes)
	require.NoError(t, decodeXML([]byte("<Delete><Object><Key>"+key+"</Key></Object></Delete>"), &deleteRequest{}))
}
