package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Head returns the current version of key without reading its content.
func (c *Client) Head(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return c.HeadVersion(ctx, bucket, key, "")
}

// HeadVersion is [Client.Head] for the version with id, or for the current one if id is empty.
func (c *Client) HeadVersion(ctx context.Context, bucket, key string, id VersionID) (_ ObjectInfo, err error) {
	ctx, call := c.startCall(ctx, "Head", bucket, key)
	defer call.end(&err)
	object, err := c.Get(ctx, bucket, key, &GetOptions{VersionID: id, OmitContent: true})
	if err != nil {
		return ObjectInfo{}, err
	}
	return object.ObjectInfo, object.Close()
}

// Get opens one version of key. It returns after it has read and verified the first bytes, normally the whole
// of a photo. ctx also governs the reading of the Object, which the caller must close.
func (c *Client) Get(ctx context.Context, bucket, key string, options *GetOptions) (_ *Object, err error) {
	ctx, call := c.startCall(ctx, "Get", bucket, key)
	defer call.end(&err)
	selection := getOptions(options)
	request, err := newLookupRequest(bucket, key, selection)
	if err != nil {
		return nil, err
	}
	defer request.ReturnToVTPool()
	target := newKeyTarget(bucket, key)
	expectedOwner := c.cells.FindCell(target)
	if err := c.checkAdmission(ctx, expectedOwner, admission.Read); err != nil {
		return nil, err
	}
	activity := expectedOwner.admission.StartActivity(ctx, admission.Read)
	var object *Object
	defer func() {
		activity.End(!errors.Is(err, ErrUnavailable) && (object == nil || !object.download.isServedLater))
	}()
	for {
		object, err = callOwner(ctx, c, target, func(cell *cellClient) (*Object, error) {
			return c.openObject(ctx, cell, request, selection)
		})
		if err = exportError(err); isFromCaller(err) || !errors.Is(err, errVersionReclaimed) {
			return object, err
		}
	}
}

func newLookupRequest(bucket, key string, options GetOptions) (*protocol.LookupRequest, error) {
	if err := cmp.Or(validateObjectName(bucket, key), options.VersionID.validateIfSet()); err != nil {
		return nil, err
	}
	if options.Length < 0 {
		return nil, newErrorf(ErrInvalidArgument, "length %d is negative", options.Length)
	}
	if options.PartNumber != 0 {
		if err := validatePartNumber(options.PartNumber); err != nil {
			return nil, err
		}
	}
	request := protocol.LookupRequestFromVTPool()
	*request = protocol.LookupRequest{
		Bucket: bucket, Key: key, OmitChunks: options.OmitContent, IncludeParts: options.IncludeParts,
		Offset: options.Offset, Length: uint64(options.Length), PartNumber: uint32(options.PartNumber),
		IsPublicOnly: options.PublicOnly, VersionId: string(options.VersionID),
		AcceptsDeleteMarker: !options.PublicOnly, AcceptsUnconfirmedNotFound: true,
	}
	return request, nil
}

// lookUpObject makes a linearizable lookup (R8), and also returns the cell that has the chunks. The response omits
// those that do not fit in one message.
func (c *Client) lookUpObject(
	ctx context.Context, request *protocol.LookupRequest,
) (response *protocol.LookupResponse, owner *cellClient, err error) {
	c.prepareLookup(request)
	response, err = callOwner(ctx, c, newKeyTarget(request.Bucket, request.Key),
		func(cell *cellClient) (*protocol.LookupResponse, error) {
			owner = cell
			return cell.lookUp(ctx, request)
		})
	return response, owner, err
}

// lookUp is linearizable unless request.AcceptsUnconfirmed is set.
func (c *cellClient) lookUp(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	response, err := c.router.LookUp(ctx, request)
	requesttrace.End(ctx, requesttrace.Lookup)
	return response, protocol.WithoutEffect(err)
}

// lookUpInRound is lookUp beside a round, which is nil if the coordinator confirms the row.
func (c *cellClient) lookUpInRound(
	ctx context.Context, request *protocol.LookupRequest,
) (*protocol.LookupResponse, *routing.Round, error) {
	response, round, err := c.router.LookUpInRound(ctx, request)
	requesttrace.End(ctx, requesttrace.Lookup)
	return response, round, protocol.WithoutEffect(err)
}

// prepareLookup sets the limits of request.
func (c *Client) prepareLookup(request *protocol.LookupRequest) {
	request.MaxResponseBytes, request.SupportedVersion = c.maxLookupBytes, protocol.SupportedClusterVersion
	if !c.chunkListBudget.HasRoom(0, wholeLookupUtilization) {
		request.MaxResponseBytes = min(request.MaxResponseBytes, memory.ExemptBytes)
	}
}

// openObject runs the lookup and the first read beside the round that confirms them (R8). A row that the round shows to
// be too old is looked up once more, and then left to a coordinator's own round.
func (c *Client) openObject(
	ctx context.Context, cell *cellClient, request *protocol.LookupRequest, options GetOptions,
) (*Object, error) {
	c.prepareLookup(request)
	if c.hasSeveralCells() { // A sole cell's rounds are large enough, and longer ones lower its rate.
		cell.router.AddActiveGets(1)
		defer cell.router.AddActiveGets(-1)
	}
	response, round, err := cell.lookUpInRound(ctx, request)
	groupMember := round.GetReadMember()
	defer groupMember.Leave()
	for attemptCount := 0; ; attemptCount++ {
		if attemptCount > 0 {
			groupMember.Leave()
			request.AcceptsUnconfirmed = round != nil && attemptCount == 1 && round.HasSucceeded()
			response, err = cell.lookUp(ctx, request)
		}
		if err != nil {
			return nil, err
		}
		// options.Check is the caller's code, which must see no unconfirmed row.
		confirmsFirst := round == nil || round.HasEnded() || options.Check != nil
		if confirmsFirst && !confirmLookup(ctx, round, response) {
			continue
		}
		object, err := c.openVersion(ctx, cell, request, response, options, &groupMember)
		groupMember.Leave()
		if confirmsFirst || confirmLookup(ctx, round, response) {
			// A pooled message keeps the capacity of its lists, so a long one is left to the garbage collector.
			if err == nil && len(response.Chunks)+len(response.Parts) <= 1 {
				object.lookup = response
			}
			return object, err
		} else if err == nil {
			_ = object.Close()
		}
	}
}

func confirmLookup(ctx context.Context, round *routing.Round, response *protocol.LookupResponse) bool {
	if round != nil && !round.HasEnded() {
		defer requesttrace.End(ctx, requesttrace.Lookup)
	}
	return round.Confirm(ctx, response)
}

// openVersion reads the first bytes of the version in response.
func (c *Client) openVersion(
	ctx context.Context, cell *cellClient, request *protocol.LookupRequest, response *protocol.LookupResponse,
	options GetOptions, groupMember *rpc.GroupMember,
) (*Object, error) {
	if err := checkFoundVersion(request, response); err != nil {
		return nil, err
	}
	object := options.Reuse
	if object == nil {
		object = &Object{}
	}
	*object = Object{
		ObjectInfo: decodeObjectInto(object.Headers, request.Key, response.Object),
		Offset:     int64(response.RangeOffset), Length: int64(response.RangeLength),
		Parts: convertSlice(response.Parts, decodePart), version: response.Object.Version,
		PartChecksum: decodeChecksum(response.PartDigests), IsEncrypted: response.Object.IsEncrypted,
	}
	if options.Check != nil {
		info := object.ObjectInfo
		info.SharesSecond = response.Object.SharesSecond
		if err := options.Check(info); err != nil {
			return nil, callbackError{err}
		}
	}
	if err := checkRange(object, options); err != nil {
		return nil, err
	}
	if options.OmitContent || object.Length == 0 {
		return object, nil
	}
	object.download = newDownload(ctx, c, cell, request, response)
	object.download.groupMember, *groupMember = *groupMember, rpc.GroupMember{}
	if err := object.advance(); err != nil {
		_ = object.Close()
		return nil, err
	}
	return object, nil
}

// checkFoundVersion fails if response has no object.
func checkFoundVersion(request *protocol.LookupRequest, response *protocol.LookupResponse) error {
	if response.KeyNotFoundMessage != "" {
		return protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "%s", response.KeyNotFoundMessage)
	}
	if response.DeleteMarker != nil {
		return newDeleteMarkerError(request, response.DeleteMarker)
	}
	return nil
}

func checkRange(object *Object, options GetOptions) error {
	if partCount := max(object.PartCount, 1); options.PartNumber > partCount {
		return newErrorf(ErrInvalidRange, "part number %d exceeds the object's %d parts", options.PartNumber, partCount)
	}
	if options.PartNumber == 0 && object.Length == 0 && (options.Offset != 0 || options.Length != 0) {
		return newErrorf(ErrInvalidRange, "offset %d selects none of the object's %d bytes",
			options.Offset, object.Size)
	}
	return nil
}
