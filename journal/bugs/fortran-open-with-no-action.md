# A body could not read a file that Fortran opened with no action

**Showed** as a loop that failed with "a worker has neither main's working folder nor its files", at `open(10, file=..., status='old')` of a file
that the worker could read. **Found by** a tester (model) of the clients.

**Cause.** libgfortran first tries to open such a file for writing, and then for reading. Tarn stopped the body at the first denial.

**Fix.** That one denial passes, and the unit is noted. A `write`, an `endfile`, a new `action` or an `inquire` of whether it is writable stops the body, since
`iostat` would hide the error. A program that uses GNU's `fputc` or `fnum` could write unseen, so it is refused as before.

**Test.** `bodies/fortran_opens_with_no_action`.

**Cost.** Once a body has opened a unit, each `write` takes a lock.
