# The first faults of past reads, options and exported terms

An independent model tester found these before any release, within half an hour of the fixes that they follow.

| showed | cause | fix | test |
|---|---|---|---|
| a formula with a mask conflicted at every try | only a read into Python ended a refusal | the formula's own read does too | `xarray/replacement_conflicts_at_every_retry` |
| a write was lost after a rename, or under a `concat` | reads went by name, and sizes by the whole result | reads follow a rename, and each operation's size counts | `xarray/replacement_after_a_rename_or_concat_loses_a_write` |
| a thread's write was lost | a later look excused it, and threads' IDs are reused | the first look counts, and threads have numbers | `xarray/later_look_excuses_a_threads_lost_write` |
| a module derived its constants from a changed option | options were set between imports | [options no longer travel](../options-of-installed-packages.md) | `tasks/option_reaches_a_module_that_was_imported_before_it` |
| a cache's marker travelled without its cache | it passed for an option | the same | `tasks/packages_cache_marker_travels_without_its_cache` |
| an export joined a variable to another run's term | terms went by their bare names | they go by their arrays', so that is refused | `xarray/export_gives_a_variable_another_runs_surface_pressure` |
| an index was refused as a lost write, with Python 3.13 | one instruction loads two names | only the first has its place | `python/places_in_an_assignment_are_refused_as_a_lost_write` |

**What stays.** Unrelated values conflict at every try until the array is read or `.load()` is called, as they can't be told from stale ones. A tag of one variable has no
term beside it, so its export has no formula (`xarray/export_of_a_lone_tag_drops_its_formula`).
