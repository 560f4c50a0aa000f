# An append deleted the file's attributes, and stored blank bounds of times

Both came in when joins and appends got one set of rules, and were found before a release.

| showed as | cause | fix |
|---|---|---|
| appending a file with no `license` deleted the array's (`files/append_deletes_file_attributes`) | a join keeps only the file attributes that all files share | an append leaves the array's alone |
| after appending a file with no time bounds, xarray could not open the array (`files/append_without_bounds_spoils_array`) | a coordinate that the files lack was padded with NaN, which is no date | the append fails if that coordinate holds times |

**Tests:** `test_an_append_keeps_the_attributes_of_the_first_file` and `test_appending_equals_joining`, in
`tests/files/test_joining.py`. **Cost:** none.
