# A task's C code took a closed file for an absent one

- **Found by** a review of the fix for [closed folders](task-took-closed-folder-for-empty.md).
- **Shows:** a task whose `fopen` is refused gives 1 for 10, and no error.
- **Cause:** the check hears only of Python's own opens.
- **Tried:** a preloaded library that noted each refused `open`, `fopen` and `opendir` outside Python itself. It caught the case. On a shared Debian cluster it also caught `lambda: 1`, as OpenSSL looks for `/etc/ssl/openssl.cnf`, and every read of NetCDF, as GnuTLS looks for `/etc/gnutls/config`. Nothing at the call tells such a look from one that changes the answer, so right programs would be refused.
- **Fix:** [such a library after all](../refusals-and-files.md), which leaves out the system's folders.
- **Tests:** `xarray/c_code_silently_misses_closed_files`, `xarray/task_finds_no_relative_file_by_stat`.
