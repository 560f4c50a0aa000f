# A profiled program crashed its workers, and the error didn't say why

- **Found by:** an independent model tester.
- **Showed:** with `-fprofile-generate` and a `std::string`, a loop failed with "its workers keep ending".
- **Cause:** the runtime binds to the program's counting copy of a template, and so crashes outside any body. The option was named only if a body had used the program's memory.
- **Fix:** it is named for workers that keep ending too.
- **Test:** `manual/profiled_program_crashes_its_workers`.
