# One task's import reached other bundles

- **Found by:** an independent model tester.
- **Showed:** eight runs of a formula saved eight results.
- **Cause:** the warm copy repeated a fork's first imports for all later bundles.
- **Fix:** it notes the code that they were for. A fork that begins with other code gives its bundle back, and the warm copy starts anew. Imports by NumPy, xarray and the like still serve all.
- **Tests:** `tasks/one_tasks_import_changes_other_bundles`.
- **Cost:** up to three more warm copies for a graph. After that, each bundle makes such imports itself.
