package gateway

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// maxListDocumentBytes admits 1,000 fully escaped keys, or 10,000 parts with checksums.
	maxListDocumentBytes          = 8 << 20
	maxConfigurationDocumentBytes = 64 << 10
	// maxUnknownElementCount bounds the children of one element that a field with the tag ",any" collects.
	maxUnknownElementCount = 32
	// maxChildCount is above every limit of a list. It bounds the memory of a document of many empty elements.
	maxChildCount = 1 << 14
	// maxElementCount admits 10,000 parts with every checksum.
	maxElementCount = 1 << 17
	maxElementDepth = 16
	// maxEqualsSignCount bounds the '=' between two '<', and with them the attributes that encoding/xml collects before
	// it returns an element. It is above the length of a key.
	maxEqualsSignCount = 4096
)

// readXML decodes the verified request body into document.
func (r *request) readXML(maxBytes int64, document any) error {
	text, err := r.readPayload(maxBytes)
	if err != nil {
		return err
	}
	return r.runXMLWork(func() error { return decodeXML(text, document) })
}

// decodeXML is xml.Unmarshal that refuses a text of which it would ignore a part: a second value of a field, an element
// inside a value, an unknown element, an attribute, or anything around the root. It also refuses an empty number or
// boolean, which xml.Unmarshal takes for the zero value. document points to a struct.
func decodeXML(text []byte, document any) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	root := &xmlSchema{unknown: newXMLSchema(reflect.TypeOf(document)), maxUnknownCount: 1}
	err := checkAttributeCount(text)
	if err == nil {
		err = root.checkContent(&boundedDecoder{decoder: xml.NewDecoder(bytes.NewReader(text))}, "the document")
	}
	if errors.Is(err, io.EOF) {
		err = xml.Unmarshal(text, document)
	}
	if err != nil {
		return s3error.MalformedXML.Errorf("the request body is not the expected XML document: %v", err)
	}
	return nil
}

func checkAttributeCount(text []byte) error {
	for markup := range bytes.SplitSeq(text, []byte("<")) {
		if bytes.Count(markup, []byte("=")) > maxEqualsSignCount {
			return fmt.Errorf("an element has more than %d attributes or equals signs", maxEqualsSignCount)
		}
	}
	return nil
}

// boundedDecoder applies maxElementCount and maxElementDepth.
type boundedDecoder struct {
	decoder             *xml.Decoder
	elementCount, depth int
}

func (d *boundedDecoder) readToken() (xml.Token, error) {
	token, err := d.decoder.Token()
	switch token.(type) {
	case xml.StartElement:
		d.elementCount++
		d.depth++
	case xml.EndElement:
		d.depth--
	}
	if d.elementCount > maxElementCount || d.depth > maxElementDepth {
		return nil, fmt.Errorf("it has more than %d elements or %d levels", maxElementCount, maxElementDepth)
	}
	return token, err
}

// skipElement consumes the rest of the innermost open element.
func (d *boundedDecoder) skipElement() (err error) {
	for depth := d.depth; d.depth >= depth && err == nil; {
		_, err = d.readToken()
	}
	return err
}

// isUnexpectedAttribute is false for a namespace declaration and for the xsi:type of an ACL's grantee.
func isUnexpectedAttribute(attribute xml.Attr) bool {
	name := attribute.Name
	return name.Space != "xmlns" && name.Local != "xmlns" && (name.Space == "" || name.Local != "type")
}

// xmlSchema describes the content of an element that encoding/xml decodes into a Go type.
type xmlSchema struct {
	isText, isRepeatable bool
	// requiresText is set for a number or a boolean.
	requiresText bool
	children     map[string]*xmlSchema
	// unknown describes up to maxUnknownCount further children. It is nil if their content does not matter.
	unknown         *xmlSchema
	maxUnknownCount int
}

func newXMLSchema(goType reflect.Type) *xmlSchema {
	schema := &xmlSchema{isRepeatable: goType.Kind() == reflect.Slice, children: map[string]*xmlSchema{}}
	if schema.isRepeatable || goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	if schema.isText = goType.Kind() != reflect.Struct; schema.isText {
		schema.requiresText = goType.Kind() != reflect.String
		return schema
	}
	for _, field := range reflect.VisibleFields(goType) {
		switch name, options, _ := strings.Cut(field.Tag.Get("xml"), ","); {
		case options == "any":
			schema.maxUnknownCount = maxUnknownElementCount
		case !field.Anonymous && field.Name != "XMLName":
			schema.children[cmp.Or(name, field.Name)] = newXMLSchema(field.Type)
		}
	}
	return schema
}

// checkContent consumes the rest of the element name. It returns io.EOF at the end of a complete document.
func (s *xmlSchema) checkContent(decoder *boundedDecoder, name string) error {
	isSeen, childCount, unknownCount := map[*xmlSchema]bool{}, 0, 0
	for hasText := false; ; {
		token, err := decoder.readToken()
		switch token := token.(type) {
		case xml.EndElement:
			if s.requiresText && !hasText {
				return fmt.Errorf("%s is empty", name)
			}
			return nil
		case xml.Directive:
			err = fmt.Errorf("%s has a declaration such as DOCTYPE", name)
		case xml.CharData:
			if hasText = hasText || len(bytes.TrimSpace(token)) > 0; hasText && !s.isText {
				err = fmt.Errorf("%s has the unexpected text %.40q", name, []byte(token))
			}
		case xml.StartElement:
			child := s.children[token.Name.Local]
			if child == nil {
				child, unknownCount = s.unknown, unknownCount+1
			}
			switch childCount++; {
			case childCount > maxChildCount:
				err = fmt.Errorf("%s has more than %d elements", name, maxChildCount)
			case unknownCount > s.maxUnknownCount:
				err = fmt.Errorf("%s has the unexpected element %s", name, token.Name.Local)
			case slices.ContainsFunc(token.Attr, isUnexpectedAttribute):
				err = fmt.Errorf("%s has an unexpected attribute", token.Name.Local)
			case child == nil:
				err = decoder.skipElement()
			case isSeen[child] && !child.isRepeatable:
				err = fmt.Errorf("%s has more than one %s", name, token.Name.Local)
			default:
				isSeen[child] = true
				err = child.checkContent(decoder, token.Name.Local)
			}
		}
		if err != nil {
			return err
		}
	}
}

// rejectElements refuses the elements of a request document that no field has matched.
func rejectElements(unsupported []xmlElement) error {
	if len(unsupported) > 0 {
		return s3error.NotImplemented.Errorf("the XML element %s is not supported", unsupported[0].XMLName.Local)
	}
	return nil
}
