# A byte-order mark spoiled tokens and keys

Found by a model as tester. A token as Notepad or PowerShell saves it gave "cannot unmarshal", and `cluster.key` was called mistyped. Only the YAML library knew of the mark.

All of a cluster's text files and tokens now pass one decoder, which takes the mark and UTF-16. An error in YAML that is indented by tabs names them.

`TestFilesAreReadAsWindowsSavesThem` fails without the fix.
