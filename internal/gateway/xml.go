package gateway

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	xmlContentType = "application/xml"
	s3Namespace    = "http://s3.amazonaws.com/doc/2006-03-01/"
)

// xmlElement is an element whose name is not fixed.
type xmlElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// MarshalXML keeps the element in its parent's namespace, which encoding/xml would reset.
func (e xmlElement) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(e.Text, xml.StartElement{Name: e.XMLName})
}

// exactText is text, such as a key, that must not be altered. encoding/xml replaces the characters that XML 1.0 forbids
// with U+FFFD, which would name a different key. Like S3, exactText writes them as character references.
type exactText string

func (t exactText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	return encoder.EncodeElement(struct {
		Text []byte `xml:",innerxml"`
	}{appendExactText(nil, string(t))}, start)
}

// appendExactText appends text as the content of an exactText.
func appendExactText(destination []byte, text string) []byte {
	plainBytes := 0
	for plainBytes < len(text) && isPlainASCII(text[plainBytes]) {
		plainBytes++
	}
	destination = append(destination, text[:plainBytes]...)
	for _, character := range text[plainBytes:] {
		if character < utf8.RuneSelf && !isPlainASCII(byte(character)) || isForbiddenInXML(character) {
			destination = fmt.Appendf(destination, "&#x%X;", character)
		} else {
			destination = utf8.AppendRune(destination, character)
		}
	}
	return destination
}

func isPlainASCII(character byte) bool {
	return ' ' <= character && character < utf8.RuneSelf && character != '&' && character != '<' && character != '>'
}

// echoedKey repeats the key of the request. It is omitted if XML 1.0 cannot hold it, because most clients cannot parse
// a document with the character references of exactText, and they need the rest of this one.
type echoedKey string

func (k echoedKey) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	if strings.ContainsFunc(string(k), isForbiddenInXML) {
		return nil
	}
	return encoder.EncodeElement(string(k), start)
}

func isForbiddenInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == '\ufffe' || character == '\uffff'
}

// formatXMLTime has the precision of the Last-Modified header, so that clients that compare the two see no change.
func formatXMLTime(value time.Time) string {
	return string(appendXMLTime(nil, value))
}

func appendXMLTime(destination []byte, value time.Time) []byte {
	destination = value.UTC().AppendFormat(destination, time.RFC3339) // Package time has a fast path for this layout.
	return append(destination[:len(destination)-len("Z")], ".000Z"...)
}

// sendResult responds with 200 and document, as the element rootName in the S3 namespace.
func (r *request) sendResult(rootName string, document any) error {
	return r.sendXML(http.StatusOK, xml.Name{Space: s3Namespace, Local: rootName}, document)
}

func (r *request) sendXML(status int, rootName xml.Name, document any) error {
	body := bytes.NewBufferString(xml.Header)
	encode := func() error { return xml.NewEncoder(body).EncodeElement(document, xml.StartElement{Name: rootName}) }
	if err := r.runXMLWork(encode); err != nil {
		return fmt.Errorf("encode %s: %w", rootName.Local, err)
	}
	return r.sendEncodedXML(status, body.Bytes())
}

// sendEncodedXML sends body, which begins with xml.Header.
func (r *request) sendEncodedXML(status int, body []byte) error {
	if r.awaitsDocument {
		r.awaitsDocument = false
		body = body[len(xml.Header):]
	} else {
		r.setHeader("Content-Type", xmlContentType)
		r.setHeader("Content-Length", strconv.Itoa(len(body)))
		r.sendStatus(status)
	}
	_, err := r.writer.Write(body)
	return err
}
