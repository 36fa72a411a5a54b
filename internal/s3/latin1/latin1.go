// Package latin1 stores the header values that arrive in ISO 8859-1 as UTF-8, and restores their encoding.
package latin1

import (
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// namesHeader is stored with an object, and lists the headers that arrived in ISO 8859-1.
const namesHeader = "x-zalstore-latin1"

// DecodeHeaders converts the values that are not UTF-8 from ISO 8859-1, in which fetch() and Python send headers,
// and records their names.
func DecodeHeaders(stored map[string]string) {
	var names []string
	for name, value := range stored {
		if !utf8.ValidString(value) {
			stored[name], _ = charmap.ISO8859_1.NewDecoder().String(value) // Every byte is a character.
			names = append(names, name)
		}
	}
	if slices.Sort(names); names != nil {
		stored[namesHeader] = strings.Join(names, " ")
	}
}

// EncodeStoredHeader returns a stored value in the encoding in which it arrived.
func EncodeStoredHeader(stored map[string]string, name string) string {
	value := stored[name]
	if value != "" && slices.Contains(strings.Fields(stored[namesHeader]), name) {
		// It fails if a Go client has changed the value since.
		if encoded, err := charmap.ISO8859_1.NewEncoder().String(value); err == nil {
			return encoded
		}
	}
	return value
}
