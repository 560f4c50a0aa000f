# CMake took `/` for the installation

**Showed as** `manual/package_not_found_by_cmake`, when CMake came through the link `/lib`.

**Cause.** The package went three folders up from the path as given.

**Fix.** If the headers are not there, it resolves links first. Always resolving them lost, as `lib` may be a link out of a prefix that is right.

**Test.** The case. **Cost.** None.
