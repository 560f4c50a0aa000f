# A step lost its snapshot when nodes were replaced in turn

- **Showed:** a step that only read threw "lost its snapshot" (`store/step_loses_snapshot_when_nodes_are_replaced`).
- **Found by:** the review of 0.2.0.
- **Cause:** a new replica forgot a leased version whose blob it lacked after 2 s, just as it was about to copy that blob.
- **Fix:** it forgets the version only once its peers have said that they lack the blob too.
- **Tests:** the case.
- **Cost:** a move also copies the versions that open snapshots see.
- **Tried:** nothing else.
