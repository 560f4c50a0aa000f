# The check for closed folders refused too much, and missed relative paths

- **Found by** an independent test of the manual's promises.
- **Showed:** tasks that read Zarr were refused the script's own folder. After one refusal at an import, every later computation failed. From a private home, `glob("masks/*")` found nothing, and 1 was saved for 11.
- **Cause:** searches for plugins counted as reads. An interpreter repeated a refused import, and kept its list of paths. One that could not enter the program's folder took relative paths from `/`.
- **Fix:** `entrypoints` and `pkg_resources` count as looking for code. An interpreter ends once a bundle has met a closed path, as its modules may lack their files. A path that is relative to a folder which it can't enter counts as closed.
- **Tests:** `xarray/zarr_task_is_refused_the_scripts_folder`, `one_refused_import_fails_all_later_graphs` and `task_misses_relative_files_in_a_private_folder`.
- **Also found:** `import dask` was refused the user's settings, which travel anyway (`xarray/dask_config_refuses_every_graph`). Each bundle checked the paths of all earlier ones too (`test_a_bundle_checks_only_its_own_paths`).
- **Cost:** if the program lacks such a file too, the graph runs again, with new interpreters.
- **Left, with no fix tried:** `os.path.exists` and `Path.glob` from a folder that the node can't enter, as Python reports no `stat` (`xarray/task_finds_no_relative_file_by_stat`).
