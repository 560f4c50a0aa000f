# Large coordinates were lost, and edits saved what was left

**Showed as** `operator_append_loses_coordinates`, `operator_edit_hides_coordinates`, `backup_during_append_has_no_times`,
`derived_array_loses_coordinates`, `edit_deletes_other_attributes`, `handle_loses_its_times`, `like_loses_coordinates` and
`like_while_it_grows`.

**Cause.** Their array had an owner, shares and a lifetime of its own. When it could not be read the code went on with none, or with
a newer one. An edit stored the filtered view that it had loaded.

**Fix.** The catalog derives the right to read them from the arrays that name them, and refuses a name that dangles. A failure to read
them is an error. A Python handle holds them, and `like` stores a copy if they are gone. An edit keeps hidden labels, and sets only the
attributes that it changed.

**Tests.** The cases, `catalog.HiddenArrays` and `files.test_release`. `faults.Growing` and `test_one_look_up.py` replace
`backup_during_append_has_no_times` and `like_while_it_grows`, which depended on timing. `test_nothing_stale_is_kept_or_copied` expected
`like` to refuse an old handle, and now expects its coordinates.

**Cost.** Coordinates format 4. `tarn.open` reads large coordinates at once. Checking a right to them looks at every array in the catalog.
In C++, `create` refuses attributes that were described before an append replaced them.
