# A form's file was truncated at the boundary

**Found by** independent testing, as a lead. dc80f07 has it too.

**Symptom.** A file that contained the form's boundary got 204, and only its start was stored.

**Cause.** The first delimiter ended the file, and anything malformed after it was ignored.

**Fix.** The gateway reads the body to its end. It refuses a delimiter after the last one or after a malformed line, a malformed or
unnamed part, and a second file.

**Test.** `TestS3/TestFormNeverTruncatesAFileAtItsBoundary`.

**Cost.** A form with two files gets 400 instead of storing the first.

**What cannot be fixed.** A file that continues with a well-formed, named field has the same bytes as a form with that field.
