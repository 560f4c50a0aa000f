# An interpreter showed as the dynamic loader

- **Found by** running the case of a paused interpreter with conda's Python.
- **Showed:** no process on the node had Python as its executable, so tools that go by that found none.
- **Cause:** the kernel runs only files that Landlock allows, and a lent Python is not among them. It was started through the loader.
- **Fix:** the keeper walls itself in when it gets its first command, and allows that program if the node would lend it.
- **Test:** `test_an_interpreter_shows_as_python`.
- **Cost:** none was measured.
