# Python of another build was told to link its code

- **Found by:** an independent model tester.
- **Showed:** a computation failed with advice that only a C++ program can follow.
- **Cause:** Python's loops are in a library of Tarn's, which the nodes find by its build ID.
- **Fix:** the error says what to install. The nodes still need that very build, as the manual says, because a loop is an address in it.
- **Tests:** `operate/python_of_another_build_is_told_to_link`.
- **Cost:** none.
