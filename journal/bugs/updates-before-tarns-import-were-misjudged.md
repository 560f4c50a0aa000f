# Updates before Tarn's import were misjudged

- **Found by:** an independent model tester.
- **Showed:** an update that kept its files' times went unseen, and an install before `exec python` was refused at every run.
- **Cause:** only a file's time of modification was compared, with a start that `exec` doesn't change. Nothing records when Python started.
- **Fix:** if a file's inode changed in that span, its functions and constants are compared with the loaded module's. A change to a computed global alone is left to the witness, unless its time shows it and the process has had no child.
- **Tests:** `tasks/update_before_tarn_is_imported_goes_unseen`, `package_installed_before_exec_is_refused`.
- **Cost:** 1 to 3 s once, if a whole environment was installed in that span.
