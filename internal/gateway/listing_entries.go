package gateway

import (
	"strconv"

	"github.com/zalvora/zalstore/client"
)

// typicalEntryBytes is about the XML of one listed object.
const typicalEntryBytes = 288

// entryWriter encodes the entries of a listing for an innerxml field. The reflection of encoding/xml took most of a
// gateway's time for a page (journal/other-reads.md).
type entryWriter struct {
	listing *listing
	encoded []byte
}

func (l *listing) newEntryWriter(entryCount int) entryWriter {
	return entryWriter{listing: l, encoded: make([]byte, 0, entryCount*typicalEntryBytes)}
}

func (w *entryWriter) open(name string) {
	w.encoded = append(append(append(w.encoded, '<'), name...), '>')
}

func (w *entryWriter) close(name string) {
	w.encoded = append(append(append(w.encoded, "</"...), name...), '>')
}

func (w *entryWriter) writeText(name, text string) {
	w.open(name)
	w.encoded = appendExactText(w.encoded, text)
	w.close(name)
}

func (w *entryWriter) writeKeyAndDate(object *client.ObjectInfo) {
	w.writeText("Key", string(w.listing.encodeKey(object.Key)))
	w.open("LastModified")
	w.encoded = appendXMLTime(w.encoded, object.Modified)
	w.close("LastModified")
}

func (w *entryWriter) writeOwner(objectOwner *owner) {
	w.open("Owner")
	w.writeText("ID", objectOwner.ID)
	w.writeText("DisplayName", objectOwner.DisplayName)
	w.close("Owner")
}

// writeObjectFields omits the owner if it is nil.
func (w *entryWriter) writeObjectFields(object *client.ObjectInfo, objectOwner *owner) {
	w.writeKeyAndDate(object)
	w.encoded = append(appendExactText(append(w.encoded, "<ETag>&#34;"...), object.ETag), "&#34;</ETag>"...)
	if algorithm := object.Checksum.Algorithm; algorithm != "" {
		w.writeText("ChecksumAlgorithm", algorithm)
		w.writeText("ChecksumType", formatChecksumType(algorithm, object.Checksum.IsComposite))
	}
	w.encoded = append(strconv.AppendInt(append(w.encoded, "<Size>"...), object.Size, 10), "</Size>"...)
	if objectOwner != nil {
		w.writeOwner(objectOwner)
	}
	w.writeText("StorageClass", getStorageClass(object))
}

func (w *entryWriter) writeObject(object *client.ObjectInfo, objectOwner *owner) {
	w.open("Contents")
	w.writeObjectFields(object, objectOwner)
	w.close("Contents")
}

func (w *entryWriter) writeVersion(version *client.VersionInfo) {
	name := "Version"
	if version.IsDeleteMarker {
		name = "DeleteMarker"
	}
	if w.open(name); version.IsDeleteMarker {
		w.writeKeyAndDate(&version.ObjectInfo)
		w.writeOwner(clusterOwner)
	} else {
		w.writeObjectFields(&version.ObjectInfo, clusterOwner)
	}
	w.writeText("VersionId", string(version.VersionID))
	w.writeText("IsLatest", strconv.FormatBool(version.IsLatest))
	w.close(name)
}
