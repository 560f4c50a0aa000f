# Reading back an assigned element conflicted only in the program

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a step that only added to a table, set one element and read it back threw `Conflict` once resident.
- **Cause:** the copy noted the whole block as read.
- **Fix:** an element that the step has assigned is read with no note, as a buffered write is.
- **Tests:** `loops/own_element_conflicts_only_in_the_program`.
- **Cost:** none.
