# Concurrent completions lost the record of the acknowledged one

Found by independent testing of 25e7191. After two completions with different parts, 6 to 12 of 40 objects were `unproven`.

**Cause.** Each record replaced the previous one, and the completion then freed the record of the other parts. Also,
`retained recover` used only an upload's last record. With the first cause fixed, a restore right after the completions
still omitted 16 of 40 objects, and the command exited with 0.

**Fix.** From cluster version 2, an open upload keeps a record for each list of parts, and the completion frees the others.
`retained recover` writes a line for every record that it finds.

**Tests.** The script `version2/completion_records`, and `TestEachCompletionRecordOfUploadIsRecovered`.

**Model.** `spec/completion`.

**Cost.** Up to 16 records per open upload, and further lines for failed completions. A record is still replaced if 16 other
lists of parts are recorded before its completion applies.
