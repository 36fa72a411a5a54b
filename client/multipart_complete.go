package client

import (
	"cmp"
	"context"
	"crypto/md5"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// CompleteUpload atomically makes the concatenation of parts the new version of the upload's key, and discards the
// upload's other parts. Only Number and ETag of parts are read, and the numbers must ascend. Repeating a recent
// completion with the same parts returns the first result and changes nothing.
func (c *Client) CompleteUpload(
	ctx context.Context, upload Upload, parts []Part, options *CompleteOptions,
) (_ ObjectInfo, err error) {
	ctx, call := c.startCall(ctx, "CompleteUpload", upload.Bucket, upload.Key)
	defer call.end(&err)
	// After a move of the slot, all steps are repeated, so that the new cell has the completion record.
	outcome, err := callOwner(ctx, c, upload.getTarget(), func(cell *cellClient) (*protocol.Outcome, error) {
		command, err := c.newCompleteCommand(ctx, cell, upload, parts, getOptions(options))
		if err != nil {
			return nil, err
		}
		fields := identity{"CompleteUpload", upload.ID, string(command.Digests.Md5)}
		return c.mutateInOrder(ctx, pinTarget(upload.getTarget(), cell), fields,
			&protocol.Owner{Bucket: upload.Bucket, Key: upload.Key},
			&protocol.Mutation{Operation: &protocol.Mutation_CompleteUpload{CompleteUpload: command}})
	})
	if err != nil {
		return ObjectInfo{}, exportError(err)
	}
	return decodeWrittenObject(upload.Key, outcome), nil
}

// newCompleteCommand names the parts by ID, so the command fails if one is replaced after its digests were read. It
// stores their completion record.
func (c *Client) newCompleteCommand(
	ctx context.Context, cell *cellClient, upload Upload, parts []Part, options CompleteOptions,
) (*protocol.CompleteUpload, error) {
	reference, err := encodeUpload(upload)
	if err != nil {
		return nil, err
	}
	if err := validatePartOrder(parts); err != nil {
		return nil, err
	}
	description, storedParts, err := c.readAllParts(ctx, pinTarget(upload.getTarget(), cell), reference)
	if err != nil {
		return nil, err
	}
	info, recordedParts := decodeUpload(description), make([]*protocol.Part, len(parts))
	condition, err := combineConditions(info.Condition, options.Condition)
	if err != nil {
		return nil, err
	}
	command := &protocol.CompleteUpload{Upload: reference, Condition: encodeCondition(condition)}
	digest, selectedParts := md5.New(), make([]Part, len(parts))
	for index, requested := range parts {
		stored := storedParts[requested.Number]
		if stored == nil || !strings.EqualFold(unquoteETag(requested.ETag), decodePart(stored).ETag) {
			return nil, newErrorf(ErrInvalidPart, "the upload has no part %d with ETag %q",
				requested.Number, requested.ETag)
		}
		recordedParts[index] = stored
		digest.Write(stored.Digests.GetMd5())
		command.PartIds, selectedParts[index] = append(command.PartIds, stored.PartId), decodePart(stored)
	}
	var checksum Checksum
	if options.Verify != nil {
		if checksum, err = options.Verify(info, selectedParts); err != nil {
			return nil, callbackError{err}
		}
	}
	command.Digests = encodeDigests(digest.Sum(nil), checksum)
	return command, c.writeCompletionRecord(ctx, cell, description, recordedParts)
}

// combineConditions returns the condition that holds only if those of an upload's creation and completion both do.
func combineConditions(creation, completion Condition) (Condition, error) {
	firstETag, secondETag := creation.IfMatch, encodeCondition(completion).GetIfMatch()
	if firstETag == "*" && secondETag != "" {
		firstETag = ""
	} else if secondETag == "*" && firstETag != "" {
		secondETag = ""
	}
	if areConflicting(firstETag, secondETag) || areConflicting(creation.IfVersion, completion.IfVersion) ||
		areConflicting(creation.IfLatestVersion, completion.IfLatestVersion) {
		return Condition{}, newErrorf(ErrPreconditionFailed,
			"the completion's condition %+v contradicts the upload's condition %+v", completion, creation)
	}
	return Condition{
		IfMatch: cmp.Or(firstETag, secondETag), IfAbsent: creation.IfAbsent || completion.IfAbsent,
		IfVersion:       cmp.Or(creation.IfVersion, completion.IfVersion),
		IfLatestVersion: cmp.Or(creation.IfLatestVersion, completion.IfLatestVersion),
	}, nil
}

// areConflicting reports whether left and right are both set and differ.
func areConflicting[Value comparable](left, right Value) bool {
	return cmp.Or(left, right) != cmp.Or(right, left)
}

func validatePartOrder(parts []Part) error {
	if len(parts) == 0 {
		return newErrorf(ErrInvalidPart, "the completion lists 0 parts, expected at least 1")
	}
	for index := 1; index < len(parts); index++ {
		if previous, number := parts[index-1].Number, parts[index].Number; number <= previous {
			return newErrorf(ErrInvalidPartOrder, "part %d follows part %d", number, previous)
		}
	}
	return nil
}

// readAllParts returns an open or recently completed upload and its parts by number.
func (c *Client) readAllParts(
	ctx context.Context, target cellTarget, upload *protocol.UploadReference,
) (*protocol.Upload, map[int]*protocol.Part, error) {
	parts := map[int]*protocol.Part{}
	request := &protocol.ListParts{Upload: upload, Limit: MaxListEntries, IncludeCompleted: true}
	for {
		// Refusing a completion would waste all of its parts.
		query := &protocol.Query{Operation: &protocol.Query_ListParts{ListParts: request}}
		result, err := c.runAdmittedQuery(ctx, target, query)
		if err != nil {
			return nil, nil, err
		} else if !result.Uploads[0].IsMultipart {
			return nil, nil, errUploadOfPut
		}
		for _, part := range result.Parts {
			parts[int(part.Number)], request.StartAfterNumber = part, part.Number
		}
		if !result.IsTruncated {
			return result.Uploads[0], parts, nil
		}
	}
}
