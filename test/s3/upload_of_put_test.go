package s3_test

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/internal/protocol"
)

func (s *s3Suite) TestMultipartOperationsRefuseTheUploadOfALargePut() {
	upload, content := s.createUpload("key", "", ""), make([]byte, 12<<20)
	previousID, err := strconv.ParseUint(*upload.UploadId, 16, 64)
	s.NoError(err)
	upload.UploadId = new(protocol.FormatUploadID(previousID + 1))

	reader, writer := io.Pipe()
	defer writer.Close()
	putErrors := make(chan error, 1)
	go func() {
		_, err := s.store.Put(s.ctx, s.bucket, "key", reader, nil)
		putErrors <- errors.Join(err, reader.Close())
	}()
	_, err = writer.Write(content)
	s.NoError(err)

	target, header := getUploadTarget(upload), headers{"Amz-Sdk-Invocation-Id": "1"}
	part := types.CompletedPart{PartNumber: new(int32(1)), ETag: new(computeETag([]byte("part")))}
	for index, refusal := range []response{
		s.sendSigned(http.MethodGet, target, "", nil),
		s.sendSigned(http.MethodPut, target+"&partNumber=1", "part", header),
		s.sendCompletion(upload, nil, part),
		s.sendSigned(http.MethodDelete, target, "", header),
	} {
		s.requireStatus(404, refusal, index)
	}
	s.NoError(errors.Join(writer.Close(), <-putErrors))
	s.requireContent("key", content)
}
