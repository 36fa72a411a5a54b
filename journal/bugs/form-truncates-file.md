# A form's file was truncated at the boundary

**Found by** independent testing, as a lead. dc80f07 has it too.

**Symptom.** A file that contained the form's boundary got 204, and only its start was stored.

**Cause.** The first delimiter ended the file, and anything malformed after it was ignored.

**Fix.** The gateway reads the body to its end. It refuses a delimiter after the last one or after a malformed line, a malformed or
unnamed part, and a second file.

**Test.** `TestS3/TestFormNeverTruncatesAFileAtItsBoundary`.

**Cost.** A form with two files gets 400 instead of storing the first.

**What cannot be fixed.** A file that continues with a well-formed, named field has the same bytes as a form with that field.

**Later finds.** Independent testing of 2bef558 got 204 for a second file under another name, and for late delimiters that end in a bare
line feed, which `mime/multipart` rejects like any other line. The gateway now examines each rejected line, and refuses any later part with
a file name and content. `TestS3/TestFormRefusesLateDelimitersAndFilesOfAnyName` shows it.

A later review found that a body that ended in `--BOUNDARY text`, `--BOUNDARY--rest` or an ordinary delimiter still got 204. `mime/multipart`
reports the end of its input like a last delimiter, without examining an incomplete line. Its input now ends with a line ending and a distinct
error, so only a last delimiter completes a form. `TestFormIsAcceptedOnlyIfItIsWellFormed` compares every ending of up to 5 tokens with a grammar. The cost is that
a sender that omits the last delimiter's two hyphens gets 400.
